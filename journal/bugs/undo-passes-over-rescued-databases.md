# An undo passed over the databases that had been rescued since their restore

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `db restore --all --undo` exited 0 and said that they "needed nothing". Their writes stayed taken back. A repeated restore was made a second time there.

**Cause.** A restore's receipt counted only in the group that had written it, so that a fork does not inherit one. A rescue makes a new group too.

**Fix.** It also counts in the groups that rescues have made from that one, as the directory tells.

**Test.** `TestARestoreCanBeUndoneAfterARescueAndIsNotMadeTwice` in `test/backup`.

**Cost.** The restore of a fork of a restored database reads the shard's deletions.
