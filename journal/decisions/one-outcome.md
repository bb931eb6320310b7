# One outcome for all attempts

A key records the first result of its call, errors included. An interactive transaction's commit is
a row of the same table, at a place that its baton names from the start. Whoever cannot read the
table says `OUTCOME_UNKNOWN`, and never `NOT_APPLIED`.

**The problem.** Each answer was true of its own attempt, and misleading about the work. On real
processes:

- A keyed payment sat in a stalled node. Its retry failed a `CHECK`, which recorded no key. The
  customer topped up, the node woke, and the payment that had been turned down was applied.
- The answer to a `COMMIT` was lost. A second one was told to start over, and `ROLLBACK` succeeded.
  The rows were there, and our guide said to post them again.
- The repeat of an applied call read its 8 MB record on the connection that another stream's
  transaction had filled. It got `SQLITE_NOMEM`, and that transaction was lost as well.
- The example sent no key over `ws://` and retried all the same: 4 to 40 duplicates a failover.

The fault tests had missed these, because their checkers judged each call by itself, and one of them
stated the old rule for keys as a promise.

## Keys

Only a successful read needs no record, and that is narrower than "changed nothing". `DROP TABLE IF
EXISTS` of a missing table changes nothing now, and may change much later. So may a batch whose
`INSERT` was skipped because a `SELECT` succeeded. A call counts as a read only if every statement
that ran was read-only and succeeded, and all that it skipped was a `ROLLBACK`.

An error found on a snapshot goes back to the writer with its result, to be recorded. Running the call
again there would have been simpler, but a read that had used up its 30 s would then hold up every
write for 30 more. One cost was not foreseen, and the comparison with stock SQLite found it: a keyed
read that fails now waits for an open transaction, and times it out if it is idle.

A read-only token records nothing, or it could fill a database and take keys from writers. In a full
database, errors may use only half of the 256 KiB that records have beyond the limit. Otherwise a
flood of `SQLITE_FULL` would leave no room for the keyed `DELETE` that mends it.

## Transactions

| Option | Why not |
|---|---|
| Answer `OUTCOME_UNKNOWN` for every transaction that is not open | True, but then nobody can ever start over safely |
| Insert the row inside the transaction, at its start | `ROLLBACK TO` can undo it, and every deferred `BEGIN` becomes a write |
| Look the id up in the index of keys | A new leader must load the index first, and a missing id may have expired, which takes a clock to rule out |
| **Name the row in the baton** | Chosen |

None of the others was built. Nobody else writes while a transaction is open, so the id of the next
row is known at `BEGIN`. Later that row holds the transaction's id, and it committed; or another's, or
it does not exist yet, and it did not; or it has expired, and nobody knows. That is one lookup, and
no clock.

A call that commits and closes its stream stores its result, so the same bytes get the same answer.
One that goes on stores only the id, and at once, since it may leave another transaction open. Its
result would hold a baton, which can carry a megabyte of SQL.

"Lost" must also stay true. An old baton used to be told so while the transaction lived on, and a
`COMMIT` on its way could still land. Now it ends the transaction.

A node without a leader cannot know whether a `COMMIT` is the first. So a refused `COMMIT` or `ROLLBACK`
is always unknown, which it was not before. In return the router repeats a lone `COMMIT` whose leader
died, as it does a keyed call. That matters for libraries that close the stream and cannot ask again.
Other refused statements keep `NOT_APPLIED` until a `COMMIT` is known to be in doubt, or every
election would make them all unknown.

| The leader's share, median of five alternating runs on a shared machine | Before | After |
|---|---|---|
| A posting, half of them keyed, 40 a round (`BenchmarkPosting`) | 57.2 µs | 57.2 µs |
| The same, 400 a round | 43.5 µs | 43.6 µs |
| A transaction in three calls, with its client and flush (`BenchmarkInteractive`) | 321 µs | 330 µs |
| Its delta | 970 bytes | 1,112 bytes |

Runs of one build differed by up to 11%.

## Requests that share a call

A WebSocket's requests are sent to the leader together if they have piled up. They then shared the
limit on a result, and whatever followed the end of a snapshot was refused. A regular expression
guessed where to cut, and missed a `COMMIT` after a newline, which JSON writes as `\nCOMMIT`. Now the
leader cuts: it defers the rest once a snapshot has ended, or after 64 KiB or 100 ms.

**A commit of nothing.** A transaction that only read recorded no commit, which keeps such reads off the disks. But its call could go on to write,
and a repeated `COMMIT` then said to start over. Now the record is written before the next statement of that call, if there is one.

**A failure that commits.** Under `OR FAIL` the shell asked `changes()`, which misses what triggers wrote; `total_changes()` counts what was rolled
back. Only the leader knows. We first added a sentence to the message, and the comparison with stock SQLite rightly failed. It is a field of the error.

## Details that the manual leaves out

These hold for 0.2.0.

### Asking a stream about its transaction

Most libraries close the stream after `commit()`, so this is for programs that speak Hrana themselves. On a WebSocket, ask on the same stream.
Over HTTP, ask at any node with the last baton that you got: neither a lost answer nor a `close` uses it up.

**If `COMMIT` was the only statement whose answer you lack, send it again.**

| The answer | The transaction |
|---|---|
| Success | has committed, once |
| `NOT_APPLIED` | has changed nothing, and never will. Close the stream and start over |
| `SQLITE_*`, such as a deferred foreign key | has not committed. Close the stream |
| `OUTCOME_UNKNOWN`, none, or a refusal such as `UNAUTHORIZED` | is still in doubt. Pause and ask again |

**If there were others, as in a call with `UPDATE` and `COMMIT`, send `ROLLBACK` instead.** That call may never have arrived, and `COMMIT` alone would then commit without the `UPDATE`.
`ROLLBACK` succeeds only if the transaction has not committed and never will. If it has committed, every statement but `COMMIT` and `BEGIN` fails with `TRANSACTION_COMMITTED`.

A successful `close` says nothing either way. A `COMMIT` or `ROLLBACK` gets `OUTCOME_UNKNOWN` if it has no baton, or follows a call in doubt that began a transaction of its own.
So a transaction that was sent whole, in one call, needs a key.
