# The deletion that deleted a database answered 404, and two could both succeed

Status: fixed

**How it showed.** A node was paused for 7 s while it served deletions. Some got 404, though nothing else had deleted their
databases. Two deletions that overlapped could also both get 200.

**Cause.** After an unanswered attempt at the tombstone, a free name was taken to mean that another request had done it. The
mark of the first request was kept in the name's row, which the next creation overwrites.

**Fix.** The mark is kept with the record of the deletion. A request whose attempt went unanswered claims that record like
any other, and says `OUTCOME_UNKNOWN` if it finds none.

**Test.** `simulation.TestADeletionWhoseAnswerIsLostDoesNotSayNotFound` and `TestOfTwoDeletionsOneSucceeds`.

**Cost.** The directory's format changed.

**Found by.** The search for bugs in 31ebb87.
