# The Go client and the keys, checked

Attempts to break `clients/go`, the keys on streams and transactions, and the command line's several addresses, from commit 80750a97 on, by a reader who had written none of it.
The verdicts are model-labelled.

## What broke

| Attempt | What happened | Now |
|---|---|---|
| A node advertises an address that leads to another cluster from where the client stands, as behind a tunnel | **48 of 50 acknowledged writes went to the other cluster.** Whatever answered 200 at `/readyz` got the token | A named address must show the same `Flotilla-Cluster` as the list of nodes, and again after 10 s without use |
| `BEGIN` in a `sql.Tx` that an error has rolled back | `Commit` succeeded for the second half alone, and `Once` left its key free. Random scripts found it | That `BEGIN` is refused |
| `last_insert_rowid()` in or after a write under `WithKey` | It gave 0, or an earlier write's id | The connection goes on with that write's stream. A counter that its stream lacks is refused |
| `Transact` with a deadline of 2 s, whose function calls `Tx.Exec` | It took 60 s. A rollback could add 5 s | Both end with the transaction's context |
| A prepared `BEGIN` on a pool | It succeeded, and the statements after it committed one by one | It is refused like any other |
| `COMMIT` as a statement of a `sql.Tx` | `Commit` said `ErrNotApplied` of what had committed | `ErrOutcomeUnknown` |
| Any write or PRAGMA before cluster version 4 | HTTP 400 | The write goes again on a stream of its own, under the same key. That costs a round trip, which seemed better than remembering a version |
| `CREATE TABLE p__temp AS SELECT * FROM p`, and a drop of `p` in a transaction | No row was lost, but the children were left without parents, where 8c37632c refused | The copy must have the same primary key |
| `db create` with several addresses and a node down | The last attempt hit the dead address, and the error said that no node listens | A node's refusal is reported |

A wrong guess: that repeating a connection's PRAGMAs in front of such a write was enough. Before version 4 a node refuses a PRAGMA that would end with its stream, so the call now takes them back at its end.

## What held

- 6,083 writes of four kinds with random deadlines, through 12 kills, pauses, cuts and broken links: every outcome was true, and no call that was given its context outlasted that by more than 14 ms.
- After the fixes, up to 3,000 random scripts on a pool and 1,200 sessions on a `sql.Conn`, compared with SQLite in memory where the two should agree. Each ran at version 4, on 8c37632c, on a mixed cluster, and on this build at version 3.
- GORM with associations and prepared statements, ent with generated code, sqlx, and otelsql. The look at the stack was right behind each wrapper tried.
- A suspension, a result's rows under another token, and `GET nodes` with no token, a malformed one and another database's.
- `go test -race ./internal/database/...`. A reading of the old and new workers, rounds, pacers and key table found no change but the intended ones.

## What is left

- After a restore to before a keyed transaction, `Once` still reports it as done. Keys that are ten minutes old are only fingerprints, which cannot say that they were undone.
- A program that builds a true `NAME__temp`, drops the table and never renames the copy leaves orphans, as with `__new_NAME`.
- An address that passes to another program within 10 s of its last use is not probed first. TLS covers that.
- goose's `Up(db, dir)` is refused a `NO TRANSACTION` file with its own `BEGIN`, `Batch` refuses a wrapped driver, and GORM's `TranslateError` knows only the numeric codes of another driver.

## Tests that the authors changed

All are as strict as before. The two refusals of a key now use an open transaction, since an open stream is legal, and the two tests of a suspension name its code, which is stricter.
The scheduler's tests keep their assertions on a set clock. The one for reads beside a burst no longer runs SQL, and a new test has its guess from the text.
