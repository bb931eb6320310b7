# Before `cluster upgrade`, a Go call that ran out of time could have the code `BAD_REQUEST`

Status: fixed

**Found by.** [Two recorded runs](../measurements/promises-of-0.2.md). The outcome was true each time.

**Cause.** A cluster before version 4 refuses a key on a stream that stays open, and the client then sends the call in another form. If the context ended just as that refusal arrived,
the error took its code from the last attempt, as it does from any. So a sound call looked like one that must not be repeated.

**Fix.** That refusal is never given as the cause of a call that ran out of time.

**Test.** `TestACallThatEndsAsAnOldClusterRefusesItsKeyIsNoBadRequest`, in `clients/go`.

**Cost.** None.
