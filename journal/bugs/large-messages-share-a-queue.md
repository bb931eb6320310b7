# One tenant's large results can delay or drop another's large ones

Status: fixed

**How it showed.** In a test with a slow link, one database's answer of 100 KB waited for the whole of another's 5 MB.

**Cause.** Calls and replies of over 64 KiB to one node share one queue of 80 MiB. A call that does not fit is not sent,
and a reply that does not fit is dropped.

**Fix.** Large messages leave in parts of 32 KiB, and databases take turns. If the queue is full, the database with the most in it loses
its latest messages, though never its first, in favour of one with less. An inquiry still leaves after all that was queued before it.

**Test.** `transport.TestOwnersTakeTurnsAndANoteOvertakesNothing`, `transport.TestOneOwnerCannotKeepAnotherOutOfTheQueue`,
`route.TestALargeResultHoldsUpNoOtherLargeOne`.

**Cost.** 16 bytes for each part, and each large message is allocated anew. A call that loses its place counts as lost, so a write without a
key ends unknown. The queue is still 80 MiB: a message is refused if it does not fit beside the first one of every other database.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
