# A snapshot from a history that had ended could pass beside a second restored disk

Status: fixed

**Found by.** Checking the proof of [hearsay](../decisions/hearsay.md). It was shown in the model, and in no run.

**How it showed.** B gets to position 105 unheard, is put back to 5, and makes a promise at 7 that only A and D keep. D is restored, and hears of that from A, which then dies. B is restored to 105, and is admitted without the promise.

**Cause.** D kept only the position that it was told, and 105 is beyond 7.

**Fix.** From cluster version 5 on, D keeps the boot too, and shows both to B. B looks them up in its own history, as it does with what a witness remembers, and takes a miss for a doubt.

**Test.** `identity.TestASnapshotFromAHistoryThatHasEndedIsDoubted`.

**Cost.** A new form of the record, and a field in the frames to a disk of which there is hearsay. A disk that has forgotten nothing still never waits for it.
