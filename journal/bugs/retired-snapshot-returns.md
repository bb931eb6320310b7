# A snapshot that was found to be old was admitted once its only witness had been restored

Status: fixed

**How it showed.** In one of about 32,000 fresh seeds, a node served from a disk that lacked a promise. Among three nodes:

1. A is cut off, and B and C take a write. B is restored to before that. C objects, and B takes a new identity.
2. With all in touch, C is restored to before that write too.
3. With all in touch again, B is restored to the same snapshot as in step 1. Nobody objects.

**Cause.** [One restore at a time](../decisions/keepers.md) is safe because a disk that runs tells its position to every peer, so a keeper that was restored soon knows it again.
A disk that has been replaced tells nobody. What C knew of B's first disk stayed with C, and ended with C's disk. The first report missed that it is the same
if B is given an empty disk in step 1, and nothing is ever found old.

**Fix.** The disk that runs speaks for the node's other disks. Each peer tells it how far it has seen them get, it declares the furthest standing of each boot, and peers store that
declaration as they do its keepers. A disk that starts is shown all that was declared of it, and retires if it lacks any.

| Option | |
|---|---|
| Refuse any identity that has had a successor | A volume that comes back after its node ran on an empty directory is one, and must be let in |
| A successor declares which identity was found old | Our first guess. It misses the empty disk, and bans the latest disk along with its snapshot |
| Raise the witness's own record to what it is told | After a restore, a higher position of another boot need not include a lower one, so evidence could be overwritten. A witness would also fail the marks of a disk that it never saw so far on |
| Witnesses tell each other | Needs its own acknowledgements and a bound that all agree on. A declaration is in every frame already |
| Declare the standings | Built |

**Cost.** About 22 bytes in each frame for each earlier disk of the node, up to 64, and two bytes otherwise. Frames and declarations have new formats.

**Tests.** `sim.TestASnapshotThatWasFoundOldStaysRetired`, `sim.TestASnapshotOfADiskThatWasReplacedIsFoundOld` and `sim.TestTheLatestDiskReturnsAfterItsSnapshotWasFoundOld`.

**Found by.** The simulator.
