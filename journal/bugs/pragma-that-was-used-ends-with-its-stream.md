# A PRAGMA that one call has used is gone for the next

Status: open

**Found** while fixing [the PRAGMA that is sent by itself](refill-after-a-missed-pragma-empties-children.md).

**How it shows.** One script turns foreign keys off and writes. A later call deletes parents, counts on that PRAGMA, and cascades. So it did in 0.1.0.

**Cause.** The client has ended the stream in between. The first call is also how every dump is loaded, and the second how every cascade is asked for, so neither can be refused.

**If the PRAGMA was refused, and the program goes on regardless,** its `DELETE` of all rows is refused too, but one with a condition cascades, as a `REPLACE` can.
That is a regression where the stream happened to last in 0.1.0, as on a Go `sql.Conn` whose first statement is the PRAGMA.
A node cannot tell that stream from a pooled one, whose next user counts on the cascade. Left to try: a flag in the baton that refuses every action of a foreign key on that stream.

**Test.** `TestAPragmaThatOneCallHasUsedIsNotMissedByTheNext` and `TestADeletionOfSomeRowsAfterARefusedPragmaKeepsTheChildren`, which are expected to fail.
