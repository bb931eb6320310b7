# A dump that was not UTF-8 was imported unreadable, or garbled by our own advice

Status: fixed

**How it showed.** `db import` took a dump in Windows-1252, and every query of an accented name then failed. `flotilla sql` refused a dump in UTF-8 with one stray byte, and advised `iconv -f latin1`, which made `RenÃ©e` of `Renée`.

**Cause.** The import did not look at the encoding, and the pipe had one message for every kind of input.

**Fix.** Both refuse, and name the line. They speak of a conversion only if the file has no character of several bytes in UTF-8. `--keep-bytes` stores the bytes as they are, for a database that really held them. The pipe also reads UTF-16, and names a compressed file.

**Test.** `cli.TestNoDumpsTextIsGarbled`.
