# A node with a damaged replica could crash as it started

Status: fixed

**How it showed.** After tenants had filled all disks, one node died of a nil pointer in two starts out of two. The others
waited for it as their witness, so nothing was served.

**Cause.** Opening the engine starts a job for each replica that is damaged or has skipped. A job that ended before `host.Open`
had returned raised an alarm that did not exist yet.

**Fix.** The alarm is made first.

**Test.** `host.TestWorkThatEndsWhileTheHostOpens`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
