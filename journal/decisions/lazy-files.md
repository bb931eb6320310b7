# When a file is written

**The problem.** A posting changes about ten pages, mostly the same ten as the last one. Writing each at
once was measured, before this project, at 17 µs per posting and replica against 5 to 8 in batches, and a
sync per file is the very thing that the shared log exists to avoid.

**The design.** Three steps, each as late as a bound allows: an applied delta waits in memory; the largest
backlog is flushed when memory is short, or a file when it has been idle; busy files are synced in turn, each
once a minute or per three fifths of the log, and any file when it goes to sleep. A follower that is short of memory simply stops
taking deltas, and reads them from the log later by the same code that replays after a restart.

**The blur, and a simpler way out of it.** After a crash the file is a mixture of versions up to the last
entry flushed. Raft does not sync the commit index, so a restarted node may not know that those entries were
committed, and would have to ask a leader before it could trust its own file. We turned it round: a flush
never goes past a commit index that is durable in the local log. Flushes are late anyway, so under load
this costs nothing, and replay to the stored commit index always ends the blur, with no peer's help.

**Memory is counted file by file.** One budget for all pending deltas and overlays meant that a VACUUM of
200 MB put the node over it for seconds, and every other file was then flushed as fast as it changed. The
other firms' worst p99 was 239 ms. A file now counts only up to the size at which it is flushed regardless,
and its delta is never joined into one piece; the next run gave 97 ms.

**Replies do not wait for apply.** etcd/raft applies only what is on the local disk, so a leader with a slow
disk would slow its clients. A reply is released by the commit index instead, which two followers can move.

The measured comparison with eager flushing is in [speed.md](speed.md).
