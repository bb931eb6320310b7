# A slow body passed for a step of a transaction

Status: fixed

**Found by.** A reading of [the intake of large bodies](intake-shuts-out-a-neighbour.md), before any release had it.

**How it showed.** In a test of the intake alone, a body that had lost its place came back in at once beside the others of its database:
32 MiB were inside a room of 16. A real step of that database then waited a second for it.

**Cause.** One mark said both that a body may be a step and that it has been read in part. Only a step may ignore the bodies that wait for its lock.

**Fix.** There are two marks. A body that is read in part still goes first in its database's line, but after a step, and waits for room.

**Test.** `admission.TestASlowBodyIsNotTakenForAStepOfATransaction`.

**Cost.** A step that comes over WebSocket or in chunks is not known for one. If it arrives slowly, it waits for room again beside its database's large bodies.
