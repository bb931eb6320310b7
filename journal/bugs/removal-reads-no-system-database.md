# A dead node was removed though it had the last sound file of `_root` or the directory

Status: fixed

**Found by.** The tester of [the fix for tenants' databases](purge-deletes-the-last-sound-copy.md), from the code.

**How it showed.** In the model of the control plane, with rot that no read had met in all other replicas of the root.

**Cause.** A removal had only tenants' files read.

**Fix.** It has those of Flotilla's own databases read too (`rescue/removal.go`).

**Test.** `simulation.TestADeadNodeIsNotRemovedWhileTheOtherRootsHaveRotted`.

**Cost.** One more file is read for each of them.
