# Two statements crashed one leader after another

Status: fixed

**How it showed.** A table with `$x(')` in a `CHECK`, and then an `ALTER COLUMN` on it, ended the leader's process, and
the next leader's on the retry.

**Cause.** SQLite reads `$x(')` as one parameter. Flotilla's scanner saw a quote there, found too few columns, and
indexed past them. Nothing recovered a panic in a worker or a reader.

**Fix.** The scanner follows SQLite's tokenizer, and no longer splits scripts with `sqlite3_complete`, which does not. A
panic while a call's SQL runs, on the writer or a reader, closes its connection, takes the whole call back and answers
`INTERNAL_ERROR`. One in a function that SQLite has called becomes a fault, and never unwinds through SQLite. One
elsewhere in a worker's handling of a call answers `OUTCOME_UNKNOWN`. Decoding a call, checking an import, parsing a
migration and taking a database through one each turn a panic into their error. [Those in a turn's commit, and elsewhere,](panic-in-a-commit-ends-the-node.md) came later.
If the panic may have been that of the leader's head, the call gets
`OUTCOME_UNKNOWN` and nothing more is committed from that head: the turn's earlier calls are sent again
(`database.TestNothingIsCommittedFromAHeadThatHasPanicked`). At first that ended the process if one of them was waiting for a
snapshot (`TestAPanicSparesAReadThatWaitsForItsSnapshot`).

**Test.** `sqlite.TestAlterColumnReadsTclParametersAsSQLiteDoes`, `FuzzScanner` and `TestAPanicBelowSQLiteIsAFault`;
`database.TestAPanicEndsOnlyItsCall`, `TestAPanicOutsideItsSQLTellsACallNothing` and `TestAPanicEndsOnlyItsImport`;
`migrate.TestAPanicEndsOnlyItsVisit`; `FuzzParseScript` in `cmd/flotilla`.

**Cost.** A new error code. A few deferred calls for each call and each page that SQLite reads or writes; that was not
measured.

**Found by.** The search for bugs in 31ebb87.
