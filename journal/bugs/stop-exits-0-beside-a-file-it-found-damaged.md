# A stop exited 0 beside a file that it had found damaged

Status: fixed

**Found by.** The tester of the core.

**How it showed.** A replica's file was overwritten under a running node, in part or by an older one. SIGTERM found that, left only `NAME.db.damaged`, and exited 0. With the file removed, it exited 75. Nothing was lost, and no wrong file bore the name.

**Cause.** `Engine.Unfinished` counted a damaged file only while it still had its database's name.

**Fix.** It counts every one, so exit 0 means that each replica has a sound file. [Dormant replicas](stop-passes-over-a-dormant-file.md) come under the same rule.

**Test.** `sim.TestStopThatFindsAFileDamagedIsNotClean`. `host.TestWorkThatEndsWhileTheHostOpens` required a clean stop beside a damaged file on its way, and now requires the error.

**Cost.** A node exits 75 until its damaged files have been replaced, and so does one that has given a file up for want of room.
