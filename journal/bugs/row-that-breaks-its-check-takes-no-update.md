# A row that breaks an older `CHECK` already takes no `UPDATE` of its other columns

Status: open

**How it showed.** An import has a row that passed a `CHECK` on `json_array(doc)` only by its subtype. An `UPDATE` of another column is refused, which SQLite takes.

**Cause.** [Such a check is tried again](older-check-sees-a-subtype.md) on every row that is written.

**What was tried.** A statement of over some 10,000 rows read the whole table, and was refused for that row too. It now reads only the span of its rowids, if the table has those.

**Test.** `sqlite.TestARowThatBreaksAnOlderCheckStopsNoOtherWrite`.

**Found by.** The tester of the fix.
