# With one node down and a second full, restarts can leave a database unreadable

Status: open

**Found by.** A reader of the limits that were said to break no promise.

**How it shows.** In the simulator. C has no room and has missed a write, and B goes down. A and C restart. They are a majority, but the database
answers no read until C has room or B returns. Reads and restarts are promised to work on full disks. Nothing is lost.

**Cause.** It is the price of [keeping the last usable files](bug-skip-leaves-one-file.md). C would have to give its file up, which it does only if
it or its leader has heard that B's is usable. That is kept in memory alone. The database also waits if B really had no usable file.

**What was tried.** Nothing yet. Left to try: record in the log what a replica last heard of the others' files.

**Test.** `sim.TestADatabaseIsReadAfterRestartsBesideAFullDisk`, which is expected to fail. A fix must also pass `sim.TestNoFollowerSkipsWhileAnAbsentOneHasNoFile`.
