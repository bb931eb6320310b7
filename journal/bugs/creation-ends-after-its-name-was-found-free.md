# A creation could end after a deletion had found its name free

Status: fixed

**Found by.** `faults.TestRescue`, [once, at a load of 700](../decisions/ci.md#whole-runs). After the rescue, a name that the test had deleted or found free had a database without a majority.

**Cause.** A creation goes on when its caller has left. The test's clients leave after 3 s, and it then reads and deletes each name. Both got 404 while a name was only reserved, so a slow creation could end afterwards.
The test then emptied two disks, and rescued by name the databases that it knew of.

The disks of that run were not kept, so this is the likely cause and not a proved one. The other candidate, a survivor that lacked the deletion, needs it to have missed both the directory's entry and the notice that every node
of the cell gets, and still to lack them after all ledgers were verified on all three nodes. The simulation showed the first at its first attempt.

**Fix.** A deletion that finds the name reserved answers `NOT_APPLIED`, as a second creation does. If the creator is no longer at work, it ends the reservation and answers 404.
So an application that deletes a name after a sign-up has timed out leaves no database behind. A request that has not yet been read can still arrive later, as any can.

**Test.** `simulation.TestNoCreationEndsAfterADeletionHasFoundItsNameFree`. `TestRescue` is unchanged.

**Cost.** One more read of the directory for a deletion that gets 404.
