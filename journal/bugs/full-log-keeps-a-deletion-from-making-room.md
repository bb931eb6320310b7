# With full logs on disks without a free block, a deletion makes no room

Status: fixed

**Found by.** A tester of the fix for [a full log that left no witness](full-log-leaves-no-witness.md). The build before that fix does the same.

**How it showed.** Three nodes with `--log-limit 16MiB` had a write of 13 MB in their logs, when another program took the room for its checkpoint on every disk.
A minute later, deleting another database got `OUTCOME_UNKNOWN`: it was deleted, but its name was not free, since "the node is overloaded". Its space did not come back,
and repeats got the same. Writes resumed when the other program's files were removed. Three seconds after the disks had filled, the same deletion worked, and freed the logs too.

**Cause.** A deleted database's files go only once the directory has freed its name. That is a write, and a log that is over 15/16 full refuses every write, also a system
database's (`multiraft/proposer.go`). What idle nodes write took the logs over that mark, and only a checkpoint could free them.

**Fix.** System databases have a slice of the log: one file beyond the mark at which it is full, and on a disk without a free block all but a quarter of what is
[kept for restarts](restart-with-no-free-block.md). Followers take those writes too. With that alone the write still failed in most seeds, since it made the directory's file larger.
So within the slice a system database's growth, up to half the reserve a write, waits in the log for the room that the deletion makes.

A leader now also refuses tenants' writes while a majority's logs are full and cannot be freed. In 1 seed of 60 the followers' logs filled first, and each write ended as unknown.

**Test.** `sim.TestFullDisksWithFullLogsTakeTheDirectorysWrite`. It has not been repeated with real processes.

**Cost.** None known.
