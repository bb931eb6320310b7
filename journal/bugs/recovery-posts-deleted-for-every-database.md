# During a recovery, the consumers were told that every database was deleted

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** A new cluster at the old address had the webhook get `deleted` for all firms, and the mirror emptied itself.

**Cause.** Any name that the directory lacked counted as deleted.

**Fix.** `deleted` needs a deletion of that name in the directory. Otherwise the read gets `NOT_APPLIED`. The mirror keeps its cursor until it has a new copy, and removes rows only for that event.

**Test.** `feed.TestAClusterThatNeverHadADatabaseDoesNotCallItDeleted`, `consumers.TestTheConsumersSkipNothingInSilence`.

**Cost.** A database that no recovery brings back holds its readers up, until an operator creates and deletes it.
