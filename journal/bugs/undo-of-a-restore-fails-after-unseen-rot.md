# A restore took back writes that its undo could not bring back

Status: fixed

**Found by.** It was a known issue, and the tester of the archive showed it on real nodes.

**How it showed.** One bit had flipped in a regrouped log. The restore exited 0, and the acknowledged row was then nowhere.

**Cause.** The restore only listed the history, and so did a deletion.

**Fix.** Both read the last chain back first, and a new base is saved if that fails.

**Test.** `saver.TestWhatHasRottedUnseenIsSavedAnewBeforeItsReplicaIsGivenUp`.

**Cost.** Each downloads the database once more. A deletion that needs over 2 s for it answers all the same, and its replicas stay set aside until it has.
