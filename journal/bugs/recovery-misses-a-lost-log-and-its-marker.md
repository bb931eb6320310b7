# A recovery exited 0 though the bucket had lost a log and its marker

Status: fixed

**Found by.** The tester of the archive.

**How it showed.** A quiet database's last write was regrouped, and both objects of that upload were lost. The recovery lacked the write.

**Cause.** Only packs had a third trace, and the beat named 16 databases of each node.

**Fix.** Each node records where all its histories end, in [the archive's record](../decisions/archive-record.md). That also shows the loss of a last document or list with its copy, and so of a revocation. A rescue says when it ends before a recorded end.

**Test.** `saver.TestWhateverObjectsAreLostAStateIsExactOrRefused`.

**Cost.** A busy node makes one more upload every 10 s, of 24 bytes for each database before compression.
