# A plain build crashed on one CREATE VIRTUAL TABLE

Status: fixed

**How it showed.** A binary from `go build` or `go run` got SIGSEGV from `tokenize='trigram case_sensitive'`, or from an
imported file, and so did the next leader.

**Cause.** Without build tags the Go module compiles SQLite without FTS5, so that came from Debian's static library:
3.40, beside 3.54.

**Fix.** `go generate` cuts FTS5 and `sqlite3.h` out of the module's own source, and nothing of the system's SQLite is
used. A process whose header and library differ opens no database. We found no way without a copy: a cgo package can
neither set another's flags nor name its files, and [no other module could be had](../decisions/sqlite-binding.md).

**Test.** `sqlite.TestFTS5IsOfTheSameVersionAsTheRest` and `TestTheCopiesMatchTheModule`.

**Cost.** 660 KB of generated C in the repository, to be made anew with each update of the module.

**Found by.** The search for bugs in 31ebb87.
