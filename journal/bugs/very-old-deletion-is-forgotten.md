# A database that was deleted without its replicas can return after 100,000 more deletions

Status: fixed

**Found by.** A developer, while checking the documents against the promises.

**How it showed.** In the control plane's simulation, a database was deleted while all three of its replicas were missing. The records of that were then removed by hand,
as 100,000 later deletions in its part of the directory would have done. When the replicas returned, it was listed again and took a write. With the directory's record
left in place, it took none. A deleted database is promised never to return.

**Cause.** Its group never committed the deletion, and the directory's memory has a bound. A published group that is neither listed nor known to be deleted is taken for
one that a rescued directory has forgotten (`proof.Unlisted`).

**What was tried.** Nothing was built. Left to try: never drop the record of a deletion that has no tombstone, or list nothing again in a directory that was never rescued.

**Fix.** [Nothing is listed again](../decisions/rescue.md): an unlisted replica is set aside. A shard that is rebuilt takes in only groups that are later than all its survivor knows.

**Test.** `simulation.TestADatabaseThatWasDeletedWithoutATombstoneStaysDeleted`, `directory.TestARebuiltShardListsTheLatestThatItsSurvivorMissed`.
