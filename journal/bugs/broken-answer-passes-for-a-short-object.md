# A broken answer without a length passed for a damaged object

Status: fixed

**Found by.** The tester of contracts, from the code. It was then reproduced in a test.

**How it showed.** Behind a proxy that drops `Content-Length`, a read ended early without an error. A restore or a rescue takes that for damage, and steps back to an earlier state.

**Cause.** Such a body ends with its connection.

**Fix.** At the end of such a body the store is asked for the next byte. If it has one, the read has failed, and says nothing of the object.

**Test.** `store.TestABrokenAnswerWithoutALengthIsNoShortObject`.

**Cost.** One more request for each whole object, only behind such a proxy.
