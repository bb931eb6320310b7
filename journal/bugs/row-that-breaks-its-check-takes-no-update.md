# A row that broke an older `CHECK` already took no `UPDATE` of its other columns

Status: fixed

**How it showed.** An import had a row that passed a `CHECK` on `json_array(doc)` only by its subtype. An `UPDATE` of another column was refused, which SQLite takes. So was a write of over some 10,000 other rows.

**Cause.** [Such a check is tried again](older-check-sees-a-subtype.md), and was on every row that was written. A large statement read all rows between its lowest and its highest.

**Fix.** As in SQLite, an `UPDATE` is spared unless it sets a column that the check reads, be it through a virtual one. A check on a stored generated column is still always tried, since any `UPDATE` computes that again.
Consecutive rowids are kept as one span. [Very many scattered ones](scattered-write-meets-a-row-that-breaks-its-check.md) remain.

**Test.** `sqlite.TestARowThatBreaksAnOlderCheckStopsNoOtherWrite` and `TestAnOlderCheckIsTriedAgainAfterAnUpdateOfAnythingThatItReads`.

**Found by.** The tester of the fix.
