# The simulator did not expect a write that committed after its last restart

Status: fixed

**Found by.** The simulator, in seed 13006128.

**How it showed.** After a clean stop, a replica's file had one write more than the last that was acknowledged. The simulator wanted the acknowledged one.

**Cause.** At the end of a run the simulator has the replicas agree, and then restarts each node in which it had made a call panic. One of those led, and had a
write under way. That got no answer, and the next leader rightly committed it. No read followed, so the simulator never learned of it.

**Fix.** After such a restart, a database with a write in doubt is read, and its replicas agree, once more (`sim/settle.go`). The files must still be exactly
the last version that a client saw. A first fix did that for every database, and a second reader showed it to be less strict: a planted fault, which never folds a file
that has had no entry since the start, was caught in none of 1,000 seeds instead of 8. The same 8 catch it now.

**Test.** `sim.TestAWriteThatCommitsAfterTheLastRestartIsExpectedInTheFiles`.

**Cost.** Runs with such a restart end a little later.
