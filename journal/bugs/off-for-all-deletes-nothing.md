# After `feed off --all`, the recorded rows could be read again

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** A deleted card number was in `db log` after `off --all` and `on --all`, and in the files all along.

**Cause.** The command changed only the topology. An idle database went from on to on.

**Fix.** It now reads every database's feed, which deletes that, and fails if one does not answer. From cluster version 5, a setting also carries the edition of the last `off`, for a database that was out of reach.

**Test.** `feed.TestOffForAllDeletesEveryFeed`, `database.TestADatabaseThatSleepsThroughOffLosesItsFeed`.

**Cost.** It wakes every database.
