# During a recovery, the consumers were told that every database was deleted

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** A new cluster at the old address had the webhook get `deleted` for all firms, and the mirror emptied itself.

**Cause.** Any name that the directory lacked counted as deleted.

**Fix.** `deleted` needs a deletion of that name in the directory, or a recovery that has ended with all databases. The fix's tester found the need for the latter: a database that was deleted just before the loss stayed in the mirror. Otherwise the read gets `NOT_APPLIED`. The mirror keeps its cursor until it has a new copy, and removes rows only for that event.

**Test.** `feed.TestAClusterThatNeverHadADatabaseDoesNotCallItDeleted`, `TestARecoveredClusterKeepsItsSettings`, `consumers.TestTheConsumersSkipNothingInSilence`.

**Cost.** A database that an incomplete recovery lacks holds its readers up, until an operator creates and deletes it.
