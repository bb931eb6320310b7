# A rescue from a replica that lagged loses writes, and revives a deleted database

Status: open

**Found by.** The tester of known issues.

**How it showed.** One of three is cut off. The others take a write and a deletion, and both their disks are lost. After the rescue the row is gone, and the deleted database serves.

**Why nothing mends it.** A majority must take writes and deletions while one node is cut off. So take two histories: in one the pair took those two, and in the other it took nothing. No message
reached the survivor in either, so its disk is the same, and there is no other. A rescue gives one result for both. If that keeps the database, it revives one in the first. If not, it destroys a live one in the second.
And the row is in no byte that is left.

**What is done.** The nodes never go on by themselves: the rescue needs `--accept-data-loss`. A database that so returns has a new id, and none of its tokens opens it. With the backup on, a rescue reads the writes and deletions there.

**Test.** `simulation.TestARescueKeepsADeletionThatOnlyTheLostKnew`.
