# Salvage passed over a damaged replica whose log had replaced the bad page

Status: fixed

**Found by.** A tester of [the fix for a damaged replica's last write](salvage-omits-a-damaged-replicas-last-write.md).

**How it showed.** One node was away. A second had found a rotten page, had no room for a new file, and helped to commit two writes, of which one replaced
that page. Then the leader's disk was lost. `salvage --choose` took the absent node's copy, which lacked both, and exited 3. The second node's copy had them,
and passed its checksum. Had its page still been wrong, it would have been mended and chosen.

**Cause.** A copy of a damaged file was considered only if it had pages to mend.

**Fix.** One with none left to mend is considered by the same rule, and goes in `unverified/` as well.

**Test.** `salvage.TestADamagedReplicaWhoseLogReplacesItsBadPageIsChosen`.

**Cost.** None.
