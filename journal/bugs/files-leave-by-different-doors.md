# Each way of copying a file made other edits to it

Status: fixed

**Found by.** The testers of tokens, of the feed and of the operator's tools. That ids returned was a known issue.

**How it showed.** A fork with `--at` and an import kept keys' results, with deleted rows. A restore to an earlier life forgot that life's keys, so a payment was made twice. A restore beside a full feed ran out of memory. An undelete of an earlier state turned the feed off. `backup export` lacked the feed's cursor. A repeated import said that an untouched database differed from its file. `AUTOINCREMENT` gave ids out again after a restore.

**Cause.** Seven places each had their own list of edits.

**Fix.** Package `door` has the one table. A fork of the past is an export. The bookmarks of migrations stay behind too: in an imported file, one could name a state of another customer's earlier database of the name. A restore merges the keys of another life, carries the counters, and edits its file in a transaction that spills to disk. An import refuses a record of type text, whose result could hide behind a NUL. A counter is not carried if it has leapt by over 2^40: at first a restore to before a stray id of 2^63-1 left the table unable to take rows. Plain rowids still return, since SQLite keeps no counter for them.

**Test.** `door_test.go` in `test/backup`, and `keys.TestAFileOfAnotherLifeKeepsItsOwnKeysToo`.

**Cost.** A fork of the past is written twice. A restore holds 9 bytes for each key of the restored file in memory. An import that differs in bytes downloads the database again.
