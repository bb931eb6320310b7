# A rescue passed over a database whose leader was damaged, and exited 0

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** One replica was far behind, one was gone for good, and the leader met rot in its file while it sent that to the first. It stayed the leader, since
the other could not take over, and the database refused every call. `flotilla db rescue --all` said "Rescued 0 of 1" and exited 0, and `db rescue NAME` said that it "needs no rescue".

**Cause.** A database with a damaged replica in its majority counted as in service if any replica led it.

**Fix.** If the leader is a damaged one, the rescue is refused and says so (`rescue/rescue.go`). It does not go ahead, since the other replica may yet catch up from
that one's log. The error advises a restart of the leader's node, after which the rescue went through. Flotilla's own databases are judged as before.

**Test.** `simulation.TestADatabaseWithADamagedLeaderIsNotTakenToServe`.

**Cost.** A rescue that meets a damaged leader just before it hands over exits 3, and must be repeated.
