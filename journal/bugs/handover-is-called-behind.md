# A change of leader made the backup `behind` for a moment

Status: fixed

**Found by.** Three testers, each in passing.

**How it showed.** With no fault, or a slow bucket, the status said that a database was "not known to be saved up to 5m0s ago".

**Cause.** A new leader knows nothing until it has listed the chain, and then only the time of its last saved change, which may be long ago.

**Fix.** For its first 15 s that raises no alarm, unless its store fails or the chain has no base. The lag still shows it.

At first a node that had just started got no such time, so a rolling restart still raised the alarm if the bucket took over 1.5 s to read. Two reasons for that exception hold:
a new archive has nothing yet, and a node that keeps restarting would never be counted. So a node in its first 15 s is spared only if its spool has the archive's key from an earlier run,
and only until it has listed the chain and found something missing.

**Test.** `saver.TestAHandoverIsNotCalledBehindAtOnce`, `TestARestartedNodeReadsTheArchiveBeforeItRaisesAnAlarm` and `TestARestartedNodeRaisesAnAlarmAsSoonAsItFindsAWriteUnsaved`.

**Cost.** A database that is truly behind and changes its leader is not counted for those seconds.

**What remains.** The alarm still comes, briefly, from a node that leads before it has read the key, that has just started on an empty disk, or that has just started and lacks the last leader's pack of a database which had been idle for five minutes.
So does a reading that takes over 15 s. Such a node cannot tell these from a backup that is behind, and the process test of upgrades therefore still repeats `status` for this verdict.
