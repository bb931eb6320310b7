# A regrouping at leisure stopped giving way to the tenants

Status: fixed

**Found by.** A reading of the backup's pace, before any release had it.

**How it showed.** A regrouping that nothing waits for may take four minutes. After two, its reads no longer waited for the disk's budget,
although it was not behind. This was seen in a test of the spool alone, and not measured on a cluster.

**Cause.** The pace had been slowed to three eighths, and the time for which it gives way had stayed the same.

**Fix.** At leisure it gives way for as much longer, 5 min 20 s. Once it is hurried, the two minutes hold.

**Test.** `backup.TestARegroupingAtLeisureGivesWayForAsLongAsItsPaceTakes`.
