# A node that returned from an abandoned history undid revocations, and turned the backup off

Status: fixed

**Found by.** The tester of known bugs.

**How it showed.** An old disk was confirmed. Then a token was revoked and the backup started. When the node that knew better returned, the token wrote again and the backup was off.

**Cause.** Its topology had the higher version, so every node adopted it.

**Fix.** After a confirmation the version leaps, as after a rescue (`members/forks.go`). A node that adopts a topology goes on refusing the tokens that only its own had revoked, and gives them to the root.
At cluster version 3 the topology records the confirmation, so a crash before the leap only delays it.

| Option | |
|---|---|
| Drop `cluster.json` when the disk retires | Too late: it is offered before the disk has been checked |
| An unchecked node offers no topology | A rescue needs that of waiting nodes, and greetings and joins carry versions too |
| The same leap as a rescue's | Lost nodes that had been confirmed twice would then outrun the rescue |
| **A leap of 2^17, and a rescue's raised to 2^30** | Chosen |

At first revocations were kept only across a leap. The tester of this fix showed [two ways in which the living history is not ahead](returning-node-undoes-later-changes.md).

**Test.** `elastic.TestANodeThatReturnsFromAnotherHistoryUndoesNoRevocation`.

**Cost.** One change of the topology for each confirmation.
