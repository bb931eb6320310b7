# A snapshot that was found to be old is admitted once its only witness has been restored

Status: open

**How it showed.** In one of about 32,000 fresh seeds, a node served from a disk that lacks a promise. Among three nodes:

1. A is cut off, and B and C take a write. B is restored to before that. C objects, and B takes a new identity.
2. With all in touch, C is restored to before that write too.
3. With all in touch again, B is restored to the same snapshot as in step 1. Nobody objects.

**Cause.** Only C knew that B's first identity had got further. Neither C nor B's successor tells A, so the evidence ends with C's disk.
[The guide](../docs/guarantees.md) excludes a restore of every disk that knew better, since what is left then looks like a power loss. Here it need not: there was time to pass the evidence on.

**Harm.** In the test no write is lost, since the database has long gone on with new replicas. We have not tried one that still counts B's first identity as a voter. It could lose that write.

| Option | Why not |
|---|---|
| Refuse any identity that has had a successor | A volume that comes back after its node ran on an empty directory is one, and must be let in |
| A successor declares which identity was found old, and its peers keep that | Probably right. It changes what nodes store and send, and has not been built |

**Test.** `sim.TestASnapshotThatWasFoundOldStaysRetired`.

**Found by.** The simulator.
