# Backup's work grew with the square of a node's databases

Status: fixed

**Found by.** The tester of limits.

**How it showed.** With 20,000 on one CPU, over 16,000 were unsaved after 150 s.

**Cause.** The end of each job woke all who waited, and each of those walked all databases.

**Fix.** One walk fills a queue, and walks are 25 µs apart for each database. A heap was passed over, since a job becomes due by some twenty changes and by the clock.

The same script then saved 20,000 in 41 s, at 1.5 ms of CPU each, against 1.3 ms with 1,500. It ran once, on a busy machine.

**Test.** `saver.TestManyJobsTakeFewWalks`.

**Cost.** A new job may wait for the next walk: 30 ms with 1,200 databases, and 0.5 s with 20,000.
