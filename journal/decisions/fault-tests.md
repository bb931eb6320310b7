# Fault tests with real processes

The simulator runs the engine but no SQL, HTTP, directory or real file system. `test/faults` runs
the shipped binary and sees only what a client and an operator can.

## Choices

- **A fault lasts until the cluster has coped**, that is, until all 200 databases have taken a write
  in spite of it. Fixed durations would test less on a slow machine and waste time on a fast one.
  This also makes every test a test of liveness, which is where most of the bugs were.
- **The final file settles unknown writes.** Each database is a list of unique ids with a running
  hash. A write that timed out is either in the file at a known place or must never have been
  visible, so Porcupine has nothing to guess.
- **Cuts are made by a proxy that holds bytes back**, not by a firewall, so they need no root and
  can be one-way. Held bytes arrive after the cut heals, as TCP would deliver them. The proxy cannot
  read TLS, so it asks the kernel which process dialled.
- **A failed sync is injected with strace**, once. Shutting the file system down would fail the
  write first, and a sync that always fails would hide a node that retries.

## Do they catch anything?

Five of the simulator's planted bugs were built into the binary, once, and each failed the first run
of the test meant for it.

| Planted | Test | Complaint |
|---|---|---|
| The log is not synced | `TestPowerLossOfAll` | No database ever served again |
| The log is freed before the file's sync | `TestPowerLossOfAll` | The same |
| Reply before commit | `TestOneWayCuts` | An acknowledged write was lost |
| Read without a quorum | `TestKillAndPause` | Not linearizable |
| A rolled-back node votes | `TestForgetfulNodeDoesNotVote` | A repeated key gave another result |

## What went wrong at first

The load nearly stopped during faults: one run made about 17,000 calls in 88 s. A client whose
`ROLLBACK` went to a dead node left its transaction open for 5 s; the clients queued behind it gave
up after 3 s, and each of their `BEGIN`s was then granted, to nobody, for 5 s more. The second half
was a bug in the server (see [bugs.md](../bugs/earlier.md)). For the first, we made clients end a stream at another
node if a connection was refused. A review found that less strict, since it took away the very load
that had shown the bug, then only half fixed. The original load is back.

## A test that was wrong

`TestRollback` once left a briefly used database without a majority. Its logs showed why: after one node was
rolled back, the database had two voters and a learner that had held the file for 0.44 s when the test wiped one
of the two. Between faults the test waited for the 200 ledgers to be whole, but not for the databases that the load
creates and deletes, so it destroyed two disks of three, which nothing promises to survive. It now waits for those
too, which also requires that they are repaired.
