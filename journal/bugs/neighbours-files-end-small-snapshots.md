# A neighbour's read-only transactions ended those of a small database

Status: fixed

**Found by.** A tester of the fix for [snapshots that filled disks](tenant4-snapshots-keep-hot-files.md).

**How it showed.** A database of 50 MB had three read-only transactions open, each from before a checkpoint. Those of a 5 MB database
on the same node then got `NOT_APPLIED` once they kept 25 MB, with the disk empty. Without the neighbour's, none did.

**Cause.** The 128 MiB that snapshots may keep in replaced files, beyond four times their database's size, was compared with all that
the node's snapshots keep. The neighbour's 153 MB were within its own bound, and yet used that up.

**Fix.** Only the files of databases that are beyond their bound count towards it (`pages/holdings.go`).

**Test.** `pages.TestANeighboursReplacedFilesEndNoSnapshots`.

**Cost.** Replaced files may take up to 128 MiB more, and still no more than the disk has room for.
