# The only replica with a database's last writes could be removed or purged

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Of a database's three replicas, one was down for 200 writes, a second's file rotted, and then the third's node stopped and the first returned.
Status called the database unavailable. `flotilla node remove` of the stopped node said "Removed", and that node then refused to start, although starting it would have mended
everything. A rescue gave a database without the 200 writes. When the third node came back without its log instead, `set-aside purge` deleted its copy, the only sound one
with those writes, without `--last-copies`.

**Cause.** Both took a majority of replicas with one sound file among them for a database in service. That file may lack writes that only the damaged replica was given.

**Fix.** Where the majority needs a damaged replica, the group must show that a sound one leads it (`Stuck` in `remote/inventory.go`). A rescue already asked much the same.
A node that is named with `--lost` is removed as before. For damage that no read has met yet, see [the next fix](removal-trusts-a-lagging-majority.md).

**Test.** `elastic.TestTheOnlyReplicaWithTheLastWritesIsNeitherRemovedNorPurged`.

**Cost.** Such databases are woken. A refusal takes 5 s for each copy to purge, and 10 to 30 s for a removal.
