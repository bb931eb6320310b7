# A busy database's history listed, for a moment, a gap that was none

Status: fixed

**Found by.** The tester of the last fixes.

**How it showed.** With rewrites of 200 KB in small databases and no fault, 6 of 258 answers about a history had two ranges, 30 to 80 ms apart. The next answer had one.

**Cause.** The guess was that a base is uploaded before the pack that leads up to it. It is not: the fault was the reader's. That lists the packs first and the database's own objects second, so as to miss no section
that is regrouped in between. If the last pack and the base both arrived in between, it saw only the base. Restores and the saver's own count of gaps read in the same way.

**Fix.** A gap counts only before a base that was there when the view of the packs began. If the store's times leave that open, the packs and the objects are listed once more, and a base that is newer still is left for the next reader.

**Tests.** `saver.TestAViewFromBeforeABaseShowsNoGap` forces the race. `backup.TestAHistoryListsNoGapThatIsNone` meets it by chance.

**Cost.** A second listing for a history with a gap whose base is no older than the newest pack. To list twice for every gap would have cost a recovery one listing of all packs for each such database.
