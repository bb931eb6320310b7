# Acts lost their audit lines on a full disk

Status: fixed

**Found by** the reader of the project's own journal.

**How it showed.** While the log's reader stalled and the disk was full, acts went on with their lines only in memory, and a crash lost those.

**Cause.** The file for such lines was made only when it was needed.

**Fix.** A node keeps 1 MiB allocated for it, in a file without a name. With a name, that changed the directory of a node that refuses to start.
Once that is used up too, it refuses acts until the reader is back. The acts that were waiting for the write that found no room still go on.

**Test.** `logging.TestOnAFullDiskAnActHasItsLineOrIsRefused`.

**Cost.** 1 MiB of each node's disk.
