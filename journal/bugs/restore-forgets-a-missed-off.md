# A restore forgot that a token had missed a `foreign_keys = OFF`

Status: fixed

**Found by.** The tester of the engine's and the stock clients' fixes.

**How it showed.** A program ignored the refusal of its `PRAGMA foreign_keys = OFF`, so its `REPLACE` of a parent was refused. Just after a restore to an earlier moment, the same `REPLACE` succeeded, and deleted a child.

**Cause.** The note on the token is stored like a key's row, and a restore takes the result from each such row that the older state lacks.

**Fix.** A note that still lasts is carried whole. It tells of no write.

**Test.** `keys.TestARestoreKeepsTheNotesOnTokens`.

**Cost.** None.
