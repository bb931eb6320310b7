# An import gave up on an index that was very slow to check

Status: fixed

**How it showed.** In a test. One row of a table makes an index's expression run for hours, and a byte of a later row is changed. The file
was imported, although another index no longer had that row.

**Found by.** A developer, while mending [the other indexes](import-misses-damage-in-some-indexes.md).

**Cause.** Indexes on expressions are compared with their tables until time is up: 20 s and a second for each MiB of the file, and then
2 s and as much again for tables with values of over 32 KiB. What was left, or needed more memory than a connection has, was checked for its
structure and length only. So was a full-text table whose check ran out of time.

**Fix.** No index is taken unseen. Those that were not compared are rebuilt, on a new clock, which runs no generated column that they do not
need. If that runs out too, or the check of a full-text table does, the file is refused. An index can be filled over any number of calls, so
no fixed time fits every export: `flotilla serve --import-check-time` takes the place of the 20 s, and the error says so.

**Test.** `database.TestDamageIsFoundUnderAnIndexThatIsSlowToCheck` and `TestWhatAnImportHadNoTimeToCompareIsRebuilt`.

**Cost.** A sound file with such an index imports only through a node that was started with more time, or without that index. A crafted file
holds a thread for one more period. A changed byte in a table that was rebuilt is kept, as it is in a column that has no index.
