# A stop that had many files to read took minutes, though they were tiny

Status: fixed

**Found by.** The tester of the fixes.

**How it showed.** A node with 20,000 databases of 8 KB was stopped soon after an upgrade from 0.1.0, or after a `chmod -R`. It had not ended after seven minutes.

**Cause.** A stop [reads each file that lacks its mark](touched-manifest-hides-an-older-file.md), one in each round of the engine. Meanwhile every tick judged every replica, which took 94% of the CPU in a profile.
Once that lasts longer than a tick, every round is one, and some ten files are read in a second.

**Fix.** Once it has waited out its peers, and waits only for files, it judges its replicas once a second, and again when the last file is read. The stop after a `chmod -R` then took 14 s, in one run.

**Test.** `multiraft.TestAStopThatOnlyReadsFilesSeldomLooksAtItsReplicas`.

**Cost.** Meanwhile it can be a second late to tell a peer whether that lacks its commits.
