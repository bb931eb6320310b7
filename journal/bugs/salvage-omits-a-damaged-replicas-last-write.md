# Salvage left out the last write of a replica whose file had rotted

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** One node was away. A second had found a rotten page, and helped to commit writes while it waited for a new file. Then the
leader's disk was lost. `salvage --choose` mended the page from the absent node's copy, but the result lacked the last acknowledged write, as did
every other file that salvage had made. It exited 3, and the write was still in the log.

**Cause.** Of a file that its node had found damaged, salvage made no copy with the entries that are not known to be committed. That dates from before
such a copy [could be mended](loss9-idle-rot.md).

**Fix.** It makes that copy as for any other replica, in `unverified/unconfirmed/`, and `--choose` mends it.

**Test.** `salvage.TestTheLastWriteOfADamagedReplicaIsSalvaged`.

**Cost.** Room for one more copy of such a database in the output.
