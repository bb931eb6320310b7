# With full logs on disks without a free block, a deletion makes no room

Status: open

**Found by.** A tester of the fix for [a full log that left no witness](bug-full-log-leaves-no-witness.md). The build before that fix does the same.

**How it showed.** Three nodes with `--log-limit 16MiB` had a write of 13 MB in their logs, when another program took the room for its checkpoint on every disk.
A minute later, deleting another database got `OUTCOME_UNKNOWN`: it was deleted, but its name was not free, since "the node is overloaded". Its space did not come back,
and repeats got the same. Writes resumed when the other program's files were removed. Three seconds after the disks had filled, the same deletion worked, and freed the logs too.

**Cause.** A deleted database's files go only once the directory has freed its name. That is a write, and a log that is over 15/16 full refuses every write, also a system
database's (`multiraft/proposer.go`). What idle nodes write took the logs over that mark, and only a checkpoint could free them.

**What was tried.** Nothing was built. Left to try: let system databases write into such a log. That draws on the two files that are
[kept for restarts](bug-restart-with-no-free-block.md), and followers would have to take those writes too.

**Test.** `sim.TestFullDisksWithFullLogsTakeTheDirectorysWrite`, which is expected to fail.

**Cost.** None known.
