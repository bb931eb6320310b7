# A confirmed size limit was undone by an earlier attempt that arrived late

Status: fixed

**How it showed.** One node of three was cut off for 14 s while limits were set twice. Some 25 s later the first limit was
back.

**Cause.** The call to the leader was unconditional, and was repeated after a time-out. The first attempt waited in a socket
until the cut healed.

**Fix.** A database's settings count the changes to its limit. A request reads that count, and the engine makes the change
only if it still stands. A request that loses to another gets `NOT_APPLIED`, or `OUTCOME_UNKNOWN` if it may have come first,
and is not tried again behind its caller's back. [Other calls had the same fault](late-calls-undo-later-ones.md).

**Test.** `simulation.TestALateAttemptUndoesNoLimit` and `TestARetryUndoesNoLimit`.

**Cost.** One more round trip for each change of a limit. The format of a group's configuration changed.

**Found by.** The search for bugs in 31ebb87.
