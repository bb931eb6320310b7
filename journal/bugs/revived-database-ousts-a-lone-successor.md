# After the end of a wait, a deleted database can take its name from a later one that has lost its majority

Status: fixed

**Found by.** A tester of the fix for [a name that has passed on](revived-database-ousts-its-successor.md).

**How it showed.** Two of the directory's five nodes were away while databases were created, deleted and created again. The other three were then lost. Of the earlier databases' other
two nodes, one had missed the deletions and one was restored from before them. The later databases had one replica left. After `db rescue --all --lost`, which exited 0, their names led to
the deleted ones: 19 of 20, and 21 of 21. With that node emptied instead of restored, none did, and nor if the later ones had a majority.

**Cause.** The directory has forgotten both, and lists the later again first. But a listed database without a majority yields to any that has one (`proof.Unlisted`), and the end of the wait
has given the earlier its majority back. Its cut-off is raised as it is listed, so it then passes for the later.

**What was tried.** Setting a revived database aside if the listed one has a replica and a higher cut-off. All 20 names then stayed with the later databases. But if the directory remembered
a still earlier database of each name, 13 of 20 went to the deleted ones as before: there, a database is listed only once its cut-off is raised, which one without a majority cannot do. The rule
also sets a majority aside on the word of a cut-off, which any revocation raises. It was not kept. Left to try: order namesakes by something that is fixed when they are created.

**Fix.** [A rescue ends no wait, and a rebuilt shard orders namesakes by serials](../decisions/rescue.md), which no revocation changes.

**Test.** `simulation.TestARebuiltShardLeavesANameToItsLaterDatabase`, `directory.TestARebuiltShardListsTheLatestThatItsSurvivorMissed`.
