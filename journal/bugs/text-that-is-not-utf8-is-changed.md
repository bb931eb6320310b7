# Text that is not UTF-8 was changed without a word

Status: fixed

**How it showed.** A `TEXT` value with bytes that are not UTF-8, as from a Latin-1 file or `CAST(x'ff' AS TEXT)`, was returned with U+FFFD in their place. Two
values could read the same, a search for what was read found nothing, and writing it back lost the bytes. Half a surrogate pair in a request was stored as U+FFFD.

**Found by.** Testers of SQL, whose finding was at first recorded as a limit. The request's side by a developer, while mending that.

**Cause.** JSON carries only Unicode, and both the encoder and the decoder replaced the rest. libSQL's server fails a statement that returns such text.

**Fix.** Such a value fails its statement with `SQLITE_MISMATCH`, which names the column and says to read it as a blob. A request that is not UTF-8 is malformed,
as that of a migration already was.

**Test.** `database.TestTextThatIsNotUTF8IsNotReturnedChanged` and `hrana.TestARequestThatIsNotUnicodeIsRefused`.

**Cost.** `SELECT *` fails on such a row until it is mended. A write that returns such a value is undone with its transaction, as for a result that is too large.
An application that cuts a string inside a surrogate pair gets [an error for that statement](half-a-pair-ends-a-transaction-unseen.md). Each request and each text is read once more; that was not measured.
The names of columns, and error messages, still show U+FFFD.
