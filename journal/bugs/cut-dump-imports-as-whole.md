# A dump that was cut between two statements imported in part

Status: fixed

**How it showed.** D1's dump of 1,000 rows, cut after line 400, imported 398 with exit 0. So it did through a pipe (`cut-dump-is-piped-as-whole`). Likewise, `sqlite3`'s dump numbers anew the rows of a table without an integer key, and its full-text index then found the wrong ones.

**Cause.** Such a dump has no end mark, so each of its prefixes is a dump too. No program can tell them apart.

**Fix.** One that does not end in `COMMIT` needs the operator's word, `--whole`. An index over renumbered rows is refused.

**Test.** `cli.TestDumpsImport`.

**Cost.** A flag for every dump from D1.

**Found by.** The reader of the project's own list of known bugs, and the tester of the operator's tools.
