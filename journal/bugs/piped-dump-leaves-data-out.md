# A piped dump lost tables, or left half of itself behind

Status: fixed

**How it showed.** `piped-dump-leaves-data-out`: a table `page_content` beside a full-text table `page` was not created, and a full-text table with a comment among its options arrived empty, with exit 0.
`piped-dump-falls-back-to-a-script`: a dump that ended in `ROLLBACK` exited 0, and one from D1 that failed kept its first half.

**Cause.** The replay dropped whatever SQLite calls a shadow table, which goes by name, and read options with a regular expression. After any obstacle the dump ran as a script, statement by statement.

**Fix.** A virtual table is created in an empty database to see which tables are its own. A dump is checked for its end first, and runs in one transaction on either way. To refuse all virtual tables would have been shorter, but those dumps load rightly.

**Test.** `cli.TestAPipedDumpLoadsWhollyOrNotAtAll`.

**Cost.** A dump without a transaction that builds on existing tables must now fit into one.

**Found by.** The tester of the operator's tools.
