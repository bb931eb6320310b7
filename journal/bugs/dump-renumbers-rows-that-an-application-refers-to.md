# A dump renumbers rows under an index that the application itself has fed

Status: fixed

**Found by.** The tester of [a fix](dump-renumbers-rows-under-a-search-index.md), which covers indexes that a trigger feeds.

**How it shows.** The application stores a table's implicit rowids in a full-text index. After `.dump` and an import, a search finds other rows. Stock `sqlite3` loads it so too.

**Cause.** A plain `.dump` leaves those rowids out.

**Fix.** The dump is byte for byte that of a database whose index has numbers of its own. Only the user knows which it is, so [both are refused](../decisions/dumps.md#rowids) without `--accept-new-rowids`.

**Test.** `dump.TestNewRowIDsBesideAFilledVirtualTableMustBeAccepted`, `cli.TestADumpWhoseIndexMayHaveLostRowidsNeedsAFlag`.
