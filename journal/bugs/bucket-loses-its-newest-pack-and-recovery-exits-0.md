# A recovery exited 0 although the bucket had lost a pack with its marker

Status: fixed

**How it showed.** A node's newest pack and its marker were lost, and then the cluster. The recovery lacked that write, and said nothing. The same held for a node's oldest pack.

**Cause.** Such a loss showed only as a hole in the numbers of a run's packs, and there is none at either end.

**Fix.** The first and the last pack of a run get a second marker under `witnesses/`, six to eleven seconds after they were made. 0.1.0 passes those over.
Having each footer name the other nodes' newest packs was rejected: it needs a new format, and a cluster with one busy node has no such witness.
A loss that takes the witness too, or of a node that died before it wrote one, is like [a rollback of the whole bucket](recovery-from-a-rolled-back-bucket-exits-0.md).

**Test.** `saver.TestTheLossOfAnyPackWithItsMarkerShows`, `saver.TestWitnessesGoWithTheirPacks`.

**Cost.** One more small upload and deletion whenever a node falls idle and after each regrouping, and a third listing for each node in each look at the packs.

**Found by.** The tester of backup.
