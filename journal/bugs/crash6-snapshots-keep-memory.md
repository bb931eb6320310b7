# One tenant's open read transactions can kill a node

Status: fixed

**How it showed.** One tenant with a database of 50 MB alternated an `UPDATE` of every page with `BEGIN TRANSACTION
READONLY`, left those transactions open, and took its leader past 3 GiB. After a change of leader a read-only token did
the same with one-row reads of a database of 4 MB.

**Cause.** A snapshot keeps the leader's images of the pages that had changed when it was taken (`pages/seal.go`), and
builds a plan of its own of all the deltas that are not yet in the file (`pages/snapshot.go`). Neither counts against
the 128 MiB that a node allows its snapshots.

**Fix.** One account for the node, `pages/holdings.go`, counts all that only snapshots keep: images that the head has let go, plans, replayed
pages, and the deltas and manifests of replaced checkpoints. Above 128 MiB it ends snapshots of the database that holds the most: its
newest if most of that is their own, so that the oldest gets to its end, and otherwise its oldest.

**Test.** `pages.TestPagesThatSnapshotsKeepAreBounded`, `pages.TestPlansOfSnapshotsAreBounded`, `pages.TestDeltasThatSnapshotsKeepAreBounded`
and `pages.TestSnapshotsOfTheGreediestDatabaseAreEnded`.

**Cost.** A report gets `NOT_APPLIED` in cases that used to pass: when more than 128 MiB of its pages are replaced under it, and after a change
of leader, until the next checkpoint, when many are open on a database with many pending deltas. With 6,000 writes of 60 pages each, five fitted.

**Found by.** The search for bugs in 31ebb87.
