# After the import of a dump, an index on a view of a view found the wrong row

Status: fixed

**Found by.** The tester of upkeep.

**How it showed.** The dump numbered a table's rows anew. A search for "bread" then returned the invoice for cheese.

**Cause.** An index was compared with its content only if that view's own text had the word `rowid`.

**Fix.** SQLite's authorizer says whether the content reads a renumbered table's rowid, or a virtual table. If so, the index is compared with it.
We first compared every index on a view, and the tester of the fixes showed a sound dump that this refused.

**Test.** `dump.TestAViewOfAViewCanPassOnNewRowIDs`.

**Cost.** One more read of such an index.
