# A withdrawal that was late on its way from the client withdrew a correction

Status: fixed

**How it showed.** A proxy kept the request of `flotilla migrate --withdraw`, and delivered it after the command had
given up. It took effect. A correction that had taken the migration's name meanwhile would have been withdrawn for good.

**Cause.** The request said only the name. [The earlier fix](late-calls-undo-later-ones.md) began at the node.

**Fix.** The command sends a deadline, as a rescue does, and waits it out if it gets no answer. A checksum would have to
be read from the migration's status, which needs every shard, and a withdrawal must work with the root alone.

A late `resume` or `retry` was tried too. Each changes only a migration that is still paused, and goes by its id or
checksum, so it undoes no withdrawal, correction or resume.

**Test.** `cli.TestLateRescuesRemovalsAndLimitsExpire`, `migrate.TestALateResumeOrRetryUndoesNoLaterChange`.

**Cost.** One more round trip, and up to 10 s before the command says that it got no answer.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
