# The native package's `SELECT ... LIMIT a, b` gives the wrong page

Status: open

**Found by** the tester of clients, for writes, and the tester of that fix, for reads.

**How it shows.** With `libsql` 0.5.29, `SELECT ... LIMIT 1, 3` returns one row from the fourth, where a file gives three from the second.

**Cause.** For a remote database the package prints each statement anew, and turns `LIMIT a, b` into `LIMIT a OFFSET b`. Any server would get that.

**What is mended.** A write with `OFFSET` is refused, unless its limit is -1. The first fix took `prepare()` to be safe, and so missed a `DELETE ... RETURNING` on a cursor.

**Why reads stay.** Both spellings arrive as the same bytes. To refuse them would stop every program that pages with `LIMIT a OFFSET b`, which works.

**Test.** `database.TestAReadThatTheNativeClientHasSwappedGivesNoWrongPage`, expected to fail.
