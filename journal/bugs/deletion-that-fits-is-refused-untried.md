# On full disks under load, a `DELETE` that would fit can be refused untried

Status: open

**Found by.** [Reading](../measurements/cheaper-write-checked.md).

**Cause.** A database on a full disk [remembers the statements that it had to undo](../decisions/refusing-on-full-disks.md), without their values, and refuses others like them. A `DELETE` can make a file larger too, as through a trigger.
The next with the same text then waits for one of the twenty retrials a second that all of a node's databases share. An `UPDATE` in place is refused in the same way. A statement with another text is tried at once.

**Why it stays.** To try every call took all of a node's CPU, and its reads starved. An exception for the word `DELETE` would bring that back for any load whose batches have one.

**Test.** `database.TestAFullDiskTakesADeletionThatFitsAfterOneThatDidNot`.
