# A rescue revived deleted databases while the node that remembered their deletion was down

Status: fixed

**Found by.** A tester of the control plane.

**How it showed.** Databases were deleted while one of six nodes was away, and then four disks were lost. `db rescue --all` was interrupted after the directory.
When it was run again, the one node that remembered the deletions was restarting, and three of those databases took writes again, for good. With that node up, none did.

**Cause.** A rescue [asked the nodes about deletions](rescued-directory-forgets.md), but went on without a silent one that had no replica of the database and had
found its own databases listed.

**Fix.** Once the directory has been rescued, no database is while any node is silent and not named as lost (`rescue/rescue.go`).

**Test.** `simulation.TestARescueWaitsForANodeThatMayRememberADeletion`.

**Cost.** In a cluster whose root or directory has ever been rescued, every later rescue waits for all nodes, as those two always did. The refusal names them.
