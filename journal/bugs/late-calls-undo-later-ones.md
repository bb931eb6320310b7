# A rescue, a release, a withdrawal, a correction or a drain that came late undid a later change

Status: fixed

**How it showed.** By reading every administrative call after [loss10](loss10-size-limit-undone.md), and then in tests.
The worst: a rescue's call to its survivor, delivered after a second rescue had succeeded, made that replica the only voter
of a database that had a majority again.

**Cause.** These writes had no condition, or too weak a one, and may wait for any time in a socket or a paused node.

**Fix.** A survivor takes over only if the rescuing node still waits for that call, and the replica has not been rescued
since it was chosen. A hold or release without an id reads the name's version and swaps that. A withdrawal goes by the
migration's id. A correction replaces a migration only if no database has begun to run it since. A drain or removal is for
the node that was inspected, and no later one of its name. A member's change of address
does not undo its removal, and nor does a request to join: one that takes a removed node's name must say which node that
was. A retry of a migration, and a removal that has given nodes up, no
longer say `NOT_APPLIED` when they stop half way.

**Test.** `simulation.TestALateRescueSparesADatabaseThatWorksAgain`, `TestALateChangeOfAddressUndoesNoRemoval`,
`TestALateJoinUndoesNoRemoval`, `TestADrainThatIsHeldUpSparesANewNodeOfThatName` and
`TestARemovalThatHasGivenNodesUpIsNotSaidToBeUnapplied`;
`migrate.TestALateReleaseUndoesNoHold`, `TestALateWithdrawalSparesACorrection`,
`TestALateCorrectionSparesAMigrationThatHasSinceRun` and `TestARetryThatIsHalfDoneIsNotSaidToBeUnapplied`.

**Cost.** One more round trip for each rescued database, withdrawal, hold without an id, and join under a removed name. A survivor must be able to call
the node that runs the rescue. Of two holds or releases at once, one may get `NOT_APPLIED`.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
