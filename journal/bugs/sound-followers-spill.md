# A healthy cluster spilled acknowledged writes, and its log passed the limit

Status: fixed

**Found by.** The outside check of the promises.

**How it showed.** Three nodes with `--log-limit 16MiB` had no fault, and one client that wrote 200 KB or 900 KB to its databases in turn. `log/` reached
19 MiB, all of the excess in spill files. With writes of 3 MB it reached 32 MiB, and up to 61 MiB in a later run. Nothing was lost.

**Cause.** A follower hears of a commit with the next entry, or after 250 ms. If the log grew by a quarter meanwhile, the follower took that write for one that
cannot be checkpointed, and spilled it so that the other writes could go on.

**Fix.** The log waits up to a second for that commit, as it does for a checkpoint, and refuses writes if it fills meanwhile (`wal/budget.go`).

The writes of 200 KB then kept the limit. [Larger ones may not](small-log-spills-without-a-fault.md).

**Test.** `sim.TestAFollowerDoesNotSpillAWriteThatIsAboutToCommit`.

**Cost.** A log that goes round within a second has more writes refused. With 16 MiB, about 30 MB/s of writes and two nodes of five killed, 6% of the small
writes to databases that kept their majority were refused, against 2% before. With those two paused again and again it was 18%, against 2%. Each was one run.
