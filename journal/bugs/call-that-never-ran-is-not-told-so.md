# A call that never ran was not always told so

Status: fixed

**Found by** the tester of known issues.

**How it showed.** A node without room for a refusal [answered only 16 requests](unread-refusals-kill-a-node.md), which clients take for a broken protocol.
A call of hundreds of requests that it had no room to read got one result. That call, or a long script, got `OUTCOME_UNKNOWN` in a transaction.

**Cause.** A refusal was made whole in memory, or cut short. Any text that was not kept might have had a `COMMIT`.

**Fix.** Beyond the first 16, a refusal keeps one byte for each request, and its results are written as the client reads them (`hrana.Omitted`).
While a call is skimmed, its requests are counted, and its texts searched for the words that can begin or end a transaction.

**Test.** `api.TestARefusalWithoutRoomAnswersEveryRequest` and `hrana.TestAnOutlineKeepsTheBatonAndWhatMayEndATransaction`.

**Cost.** The later errors have only their code for a message. An unread call with one of those words, if only the `END` of a `CASE`, or with stored SQL,
still gets `OUTCOME_UNKNOWN` in a transaction: an earlier attempt may have committed that.
