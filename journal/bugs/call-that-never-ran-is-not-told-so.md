# A call that never ran is not always told so

Status: open

**Found by** the tester of known issues.

**How it shows.** A node without room for a refusal [answers only 16 requests](unread-refusals-kill-a-node.md), which clients take for a broken protocol.
A long script in a transaction that it has no room to read gets `OUTCOME_UNKNOWN`, since it might have a `COMMIT`. Other scripts, and long statements, now get `NOT_APPLIED`.

**Left to try.** Write such a refusal as the client reads it.

**Test.** `TestARefusalWithoutRoomAnswersEveryRequest`, which is expected to fail.
