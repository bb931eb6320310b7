# With the feed on, `DELETE FROM` a large table ran into the time limit

Status: fixed

**Found by.** The tester of the feed.

**How it showed.** 3 million rows took over 30 s, even if the table was not recorded. They now take 0.3 s.

**Cause.** With any hook on rows, SQLite deletes them one by one.

**Fix.** For over 250,000 rows it is compiled without the hook. The first attempt did that for tables with triggers too, and its test found that a trigger's own `DELETE` then emptied another table unseen.

**Test.** `sqlite.TestATableIsEmptiedAtOnceIfItsObserverAgrees`, `database.TestTheFeedTellsOfALargeTableThatIsEmptiedUnseen`.

**Cost.** With the feed on, a `DELETE` without a condition takes two small queries more.
