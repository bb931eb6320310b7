# A node that returns from an abandoned history can undo later changes to the cluster

Status: open

**Found by.** The tester of [the fix for revocations](returning-node-undoes-later-revocations.md), as return-after-two-restores-undoes-later-revocations and earlier-confirmation-undoes-later-revocations.

**How it shows.** The backup is started after old disks have gone on, and is off once the node that knew better returns. Revoked tokens stay refused. After two restores, `_root` also had no majority.

**Cause.** Nodes adopt the highest version of the topology. Two restores among five need no confirmation, so the living history does not leap. Or the abandoned one has leapt as often.

**To try.** Have a node offer no topology before its disk is admitted, and drop its record when it finds a fork. A leap by the clock would make clocks decide.

**Test.** `elastic.TestANodeThatReturnsFromAnotherHistoryLeavesTheBackupOn` is expected to fail.
