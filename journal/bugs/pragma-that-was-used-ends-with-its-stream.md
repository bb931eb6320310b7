# A PRAGMA that one call has used is gone for the next

Status: open

**Found** while fixing [the PRAGMA that is sent by itself](refill-after-a-missed-pragma-empties-children.md).

**How it shows.** One script turns foreign keys off and writes. A later call deletes parents, counts on that PRAGMA, and cascades.

**Cause.** The client has ended the stream in between. The first call is also how every dump is loaded, and the second how every cascade is asked for, so neither can be refused.

**So it is if the PRAGMA was refused, and the program goes on regardless.** There 0.1.0 refused a `DELETE` of all rows, so that is a regression. Left to try: let the refusal arm that guard for ten minutes.

**Test.** `TestAPragmaThatOneCallHasUsedIsNotMissedByTheNext`, which is expected to fail.
