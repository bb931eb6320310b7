# A follower that had skipped into a large write was sent a file that it could not use, for ever

Status: fixed

**Found by.** A tester of the fixes for full disks, with the simulator.

**How it showed.** In seed 923875, one of about 40,000. A follower without room skipped to an entry in the middle of a large write. Its leader then
failed, and the third replica returned, with more of that write, and came to lead. The two were a majority, and had room, but took no write.

**Cause.** The new leader had the follower's next entries only on disk, so they had to be pulled. A follower without a file is sent the file
first. That stood before the large write, where the follower's log no longer reached, so it was refused and pulled again. It could not move
until the write was ended, which took that very follower.

**Fix.** A follower that is past the leader's file, and gets no entries from memory, is sent the entries first.

**Test.** `catchup.TestFollowerWithoutAFileGetsTheRestOfAUnitFirst`, and that seed.

**Cost.** None known.
