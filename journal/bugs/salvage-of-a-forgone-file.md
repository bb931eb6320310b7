# Salvage left out the last write of a replica that had given up its file

Status: fixed

**Found by.** A tester of the fix for [a follower that gives up its file](skip-leaves-one-usable-file.md).

**How it showed.** One node was away, and a second gave up its file for want of room, and then helped to commit a write. Its file and its log were
whole. Yet from the disks of those two nodes, `salvage` made no file that had the write. It exited 3, and called the copy damaged.

**Cause.** The log records such a file as damaged, with a flag that salvage did not read. Of a damaged file it makes no copy with the entries
that are not known to be committed.

**Fix.** Salvage treats that file as any other. Its checksum still decides whether it is sound.

**Test.** `salvage.TestAForgoneFileIsAsSoundAsAnyOther`.

**Cost.** None known.
