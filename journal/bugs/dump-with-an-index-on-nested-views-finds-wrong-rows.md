# After the import of a dump, an index on a view of a view found the wrong row

Status: fixed

**Found by.** The tester of upkeep.

**How it showed.** The dump numbered a table's rows anew. A search for "bread" then returned the invoice for cheese.

**Cause.** An index was compared with its content only if that view's own text had the word `rowid`.

**Fix.** Once any table is renumbered, every index whose content is a view or a virtual table is compared with it.

**Test.** `dump.TestAViewOfAViewCanPassOnNewRowIDs`.

**Cost.** One more read of such an index. One that was out of date for another reason is refused too, with the way around.
