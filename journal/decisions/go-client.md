# A Go client of our own

**Problem.** The losses that remained were all in other people's clients. The stock Go driver commits after a step that got no answer, lets a pool part a
statement from its `BEGIN`, has errors that are only strings, and knows one address. Exactly-once took a hand-written loop, which our own manual got wrong.

**Choice.** `clients/go` speaks plain Hrana over HTTP, and imports only `hrana`. Clients in other languages should copy the five kinds of call in `call.go`:

| Call | Sent again | Doubt ends with |
|---|---|---|
| A read | Always | There is none |
| A write outside a transaction | Always, under one key and with the same baton | The stored result. No refusal ends it |
| `BEGIN`, with the first statement | Always | There is none, since nothing commits |
| A later step | Only if it had no connection | The transaction is given up |
| `COMMIT` | Always | Success, `NOT_APPLIED` or an error of SQL |

## The options

| Question | Chosen | Rejected |
|---|---|---|
| A stream after a failure | Go back to the baton from before. Outside a transaction a baton is good any number of times | Following the node's marks, which needs its table of endings in every client |
| PRAGMAs when a baton is refused, as after a rescue | Read each back in the call that sets it, and set them on a new stream | Remembering the text: SQLite ignores `foreign_keys` in a transaction, so the text lies |
| A silent node | After 0.2 s in which it has answered nobody, probe `/readyz` for 0.8 s, and leave if there is another | A timeout for each attempt. A write may rightly wait 15 s for the lock, and leaving loses its transaction |
| An answer that a proxy swallows | A second attempt joins the first: after 2 s for a write, which the key makes free | Ending the first, which would never let a slow call finish |
| The same for a read | After 35 s at the leader, and 5 s where no probe sees the node | 5 s everywhere, as first built. A report of 20 s would run three times at once |
| Addresses that nodes name | Used only after a probe has [found the same cluster there](../measurements/go-client-checked.md) | Trying them at once, which costs a dial's timeout behind every firewall |
| Large results | A pipeline, decoded row by row, and a cursor once that is refused as too large | Always a cursor: it leaves the node's fast path. The price is 32 MiB of memory, and as much work done twice |
| `db.Exec("BEGIN")` | Refused. Only the stack tells a driver a pool from a `sql.Conn`, so it looks there. The transaction also ends as the connection goes back | Only ending it: the statements after it would commit one by one, with no error before the `COMMIT` |
| Scripts | Split by the client, so that they take arguments and return rows. A property test holds that to the node's splitter | Hrana's `sequence`, which has neither. Importing `sqltext` would tie the client to the server |

Go's transport repeats a request that has an `Idempotency-Key` by itself, if it can get the body again. The write is still applied once, but a refusal of the
second attempt would pass for proof. So the client takes `GetBody` away.

## Measured

`go -C test/orms test -run xxx -bench Drivers`, with three nodes and the client on three CPUs of a crowded machine. The drivers ran alternately, three times each.
Times are in ms, lowest to highest. A posting has five statements, and GORM's has four.

| | Ours | Stock, at the leader | Stock, at a follower |
|---|---|---|---|
| Read one row | 0.61 to 0.78 | 0.83 to 0.92 | 0.91 to 1.21 |
| Write one row, which the log's pace bounds | 2.76 to 2.85 | 2.85 to 3.15 | 2.67 to 2.85 |
| A posting | 6.1 to 7.4 | 7.5 to 11.8 | 9.8 to 10.6 |
| 100,000 rows in | 531 to 591 | 1,279 to 1,390 | 1,300 to 1,457 |
| 100,000 rows out | 174 to 217 | 816 to 1,153 | 942 to 1,101 |
| GORM's posting | 5.3 to 5.7 | 7.1 to 7.8 | 7.6 to 8.3 |
| With `-link 1ms`: a posting | 35.8 to 38.1 | 43.2 to 44.4 | 64.1 to 66.6 |
| With `-link 1ms`: GORM's posting | 31.0 to 33.2 | 38.1 to 39.5 | 52.9 to 55.7 |
| The same by eight writers, for each posting | 24.9 to 28.6 | 27.9 to 30.8 | 42.2 to 44.3 |

The links add 1 ms each way, through relays on the same CPUs. The aim was 1.5 times the stock driver's rate for GORM's posting over them. **That is met against a follower,
at 1.7, and missed against the leader, at 1.2.** Sending `BEGIN` with the first statement gains the 1.2, and going to the leader the other 1.4. A balancer over five nodes gives the
stock driver a follower four times in five, which computes to 1.6. What is left is each step's wait for a majority, which shows that its token still stands. `Batch` avoids that.

In the script of faults, every way of writing went on within 0.15 to 0.3 s of a kill, 1.1 s of a pause and 1.3 s of the leader's isolation.

## What failed, and what is left

- A `BEGIN` whose answer was lost kept the write lock for 5 s, since nobody had its baton. Its attempts now share a random name, as the body's first field, which earlier nodes skip. A comment in the SQL
  would have spoiled the cache of statements. That left stalls of 5.4 to 5.9 s as a paused node resumed and forwarded old attempts, so a leader also refuses the last 512 names that have had a second call.
- Behind a balancer that hides the nodes, a step at a paused node waits for the balancer's timeout: 8.3 s in the script. With no health check there, the script took 143 s instead of 42.
- GORM was thought to turn foreign keys off for a rebuild. It does only to alter a column, and not to add a constraint or drop a column, so the node refused those. A drop in a
  transaction now passes if `NAME__temp` has all the rows and the same primary key.
- The module proxy in use does not serve `bradfitz/go-sql-test`, so that was not run. The suite of `libsql-client-go` for its own driver, `tests/http`, passes 13 of 14 with ours.
  The other gives a named argument that the SQL lacks, which we refuse.

## The command line

`flotilla sql` had its own retries, with no keys, so a lost answer ended a script in doubt. It now uses a `Session`. A `sql.Conn` would not do: a shell must take the lock at `BEGIN`, and show a date as it is stored.
A statement may rightly run for an hour, so `RetryFor` bounds only the time of failures. Before cluster version 4 a session's write has no key, since the client's fallback would lose `last_insert_rowid()`.
Administration keeps its own short loop: its requests have no keys.

## Under month end's load

`bench month-end --route client` sends everything through one `Client`, with a pool of 32 for each firm, and leaves no request out. **The first run served 776 of 15,000 writes a second.** `net/http` dials for each request
that finds no idle connection, and goes on if that gets another. So a cold start became thousands of handshakes, which starved both sides until the files ran out.

| Change | Why |
|---|---|
| Eight handshakes at a time for each node, and none for a call that has got a connection meanwhile | A limit on connections would let waiting `BEGIN`s shut out the step that they wait for |
| A keyed write goes to another node too, once its own has been silent for 0.2 s and a probe for 0.1 s | Leaving after a second delays 2% of ten seconds' calls, so no pause could hold. Nothing is cancelled, so a false alarm loses no transaction |
| Of a database whose leader has failed, one call goes ahead and the others wait | They would take all connections to the other nodes |

These were not timed one by one. The client takes about 160 µs a call, so three CPUs could not drive five nodes, and the two runs had four: reference nodes with 2 GB, a quarter of the size, 12,000 writes a second.
A fault there hits a quarter of the calls instead of a fifth. Both audits passed, and nothing was refused or unknown.

| | p99, in the worst 10 s | Its databases wrote after |
|---|---|---|
| Steady, 45 s | 67 ms; **1,589** in the second run, which fell behind in its first 5 s and caught up. That is not traced | |
| A kill, through the restart | 120 ms | 0.32 s |
| A pause | **207 ms** | 0.65 s |
| Two pauses, once reads also went elsewhere from a node with 32 calls waiting | 120 and **190 ms** | 0.56 and 0.66 s |

No firm waited over 0.55 s in a pause, so what stands in the way is the election. With five nodes a wait of up to 0.65 s should hold, which is not measured.
With no bound on its pools, an application that is short of CPU still drowns in its own waiting calls.

## A call's id and timing

A line for every call would cost each write, and an id that no log has helps nobody. So a node logs a call only if it took a second, got no result, or asked, and at most 20 a second.
For any other call, that test and writing the headers take 34 ns and allocate nothing. `Server-Timing` has the total and the statements' own time. Parting the lock from replication needs a field in the reply between nodes.

## Details that the manual leaves out

These hold for 0.2.0.

### All three clients

A client leaves a silent node after about a second, and Go sends its writes elsewhere after 0.3 s. Behind a balancer that hides the nodes, a transaction waits until the balancer does.

- `last_insert_rowid()` and `changes()` are refused where they would be wrong, as after a write under your own key.
- NaN, and text that is not Unicode, are refused.
- A result of up to 32 MiB arrives whole, and [a larger one](../../docs/reference/large-work.md#large-results) is streamed.

### Go

- Under heavy load, bound each pool with `SetMaxOpenConns`. A call takes about 160 µs of CPU, and one that waits takes more.
- A text may have several statements, which take the arguments in turn. `$2` is always the second argument.
- `client.Session(name)` is for tools such as shells: it sends `BEGIN` at once, and converts no value.
- A `time.Time` is stored as text, and comes back from a column of type `DATETIME`, `TIMESTAMP` or `DATE`.

### On the wire

A body that starts with `{"begin":"RANDOM",` ends an earlier call with that name, and its transaction unless that has had a second call. So a repeated `BEGIN` does not wait for itself.
