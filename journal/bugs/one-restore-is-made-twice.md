# One restore was made twice

Status: fixed

**Found by.** The tester of the clients' record.

**How it showed.** A node that was cut off repeated its order after that had committed and been undone. The repeat took back the undo, and a later write.

**Cause.** The database kept only the receipt of its last restore.

**Fix.** A receipt has the eight before it. An order bears an index from before it was first given, and ends with `OUTCOME_UNKNOWN` if receipts since then have made way.

**Test.** `restore.TestAnOrderIsNeverMadeTwice`.

**Cost.** One more round trip, and up to 2 kB in a database that has been restored.
