# A rescue of everything exited 0 beside a database without a majority

Status: fixed

**Found by.** A tester of the control plane.

**How it showed.** A rescued directory had forgotten a database, and the node with its last replica went down before it was listed again. `db rescue --all`
said "Rescued 0 of 0 databases" and exited 0. When the node returned, the database was unavailable.

**Cause.** Such a silent node made the rescue refuse each database that it knew of, but it knew of none that was in need.

**Fix.** The rescue as a whole is refused while a node that has yet to find its databases listed is silent (`rescue/rescue.go`).

**Test.** `simulation.TestARescueOfEverythingFailsWhileANodeMayHaveAForgottenDatabase`.

**Cost.** None known: nothing was rescued in that case before, either.
