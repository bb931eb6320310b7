# An undo half ran under an unknown mark, and a mark was cut out of a string

Status: fixed

**How it showed.** `migrate-runs-an-undo-half-in-another-spelling`: after `-- Rollback` or eight other marks, a `DROP TABLE` ran on every database. `marks-inside-strings-change-a-migration`: a stored text lacked its line `-- +goose StatementBegin`.

**Cause.** Marks were a list of spellings, and were looked for on every line.

**Fix.** Marks count only in comments. A comment between statements is refused if it speaks of undoing other than in passing. An undo half whose mark has no such word cannot be told from the rest of a file, and still runs, as it would in `sqlite3`.

**Test.** `migrate.TestAnUnknownMarkOfAnUndoHalfIsRefused` and `TestAMarkInsideAStringIsText`.

**Cost.** A comment such as `-- round down` between two statements has to be reworded.

**Found by.** The tester of the operator's tools.
