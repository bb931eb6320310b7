# An import that was restored over a namesake got all its migrations again

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** The cluster's first `flotilla migrate` exited with 0, and multiplied its amounts a second time.

**Cause.** A restore in place asked about the past of the database that it replaced, and left no note in the directory.

**Fix.** It asks about the state's own database, as a fork does, and writes the note before it commits.

**Test.** `TestAnImportThatIsRestoredOverANamesakeIsLeftAlone` in `test/backup`.

**Cost.** If that restore then fails, the database may be left alone needlessly until `--applied-through` is given.
