# A cluster that was rolled back by one write saved a chain that could not be restored

Status: fixed

**How it showed.** All disks were restored from snapshots that lacked one saved write. Status and `backup verify` said ok, and a recovery lacked the database altogether.

**Cause.** New writes soon pass the archive's last index. A mend compared states only if the log had a change at that index, and here it had an
election. A pack that overlapped the chain was joined to it by indexes alone.

**Fix.** A mend also compares the entry's term. Wherever one leader's log overlaps another's, the next plan reads it and compares the state
at the joint, which needs neither the Raft log nor the node's memory. Either mismatch is a conflict. A restore whose objects do not add up finds the
false joint, and reports a gap with the last state before it, which a recovery takes and names.

**Test.** `saver.TestAClusterThatIsRolledBackByOneWriteIsInConflict`, `saver.TestAPackThatOvertakesAnotherHistoryIsAConflict`.

**Cost.** A new leader reads one section for each such overlap in its database's last chain. A rolled-back node can still upload a pack before it finds the conflict.

**Found by.** The tester of backup.
