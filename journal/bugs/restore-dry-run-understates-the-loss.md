# A restore's dry run understated what it would take back

Status: fixed

**Found by.** The tester who followed the manual as a user, and a review of the known issues. The last two ways were found by reading.

| It said | The restore took back | Because |
|---|---|---|
| "up to 806 commits" | 1,000 transactions | A leader puts all the transactions of one turn into one entry, and the count is of entries |
| "no writes" | 50, while the bucket refused uploads | It counted up to the archive's last change, and not the database's |
| "1 batch", across a rescue | Any number | It took the writes that only the rescue had kept for one |
| "no writes", before a migration | The writes that had waited for the migration's lock | They had their turn together with its commit, and that entry is left out |
| "no writes", to a state of an earlier database of the name | A whole imported file | A first file is no entry |

**Fix.** The count goes up to the last change of a confirmed leader, and needs no upload. A rescued group's `Origin` has always said at which index it left its predecessor, so that life is counted up to there.
Where one life does not lead to the next, the answer has `uncounted`. A migration's commit ends its turn. The number is called `batches`. It is still given as `commits` too, and the manual says what that counts.

| For a true count of transactions | Why not |
|---|---|
| Subtract SQLite's own change counters | Tried. After 502 transactions a replica's counter was 1, since it does not rise under an exclusive lock. A build without that lock counted 502. But no state says whether every leader since has counted, and a restore in place takes the counter back |
| One more number in each entry, in the archive's runs and in its bases | Three new formats on the path of every write, and still no answer for the history that is there already |
| An upper bound, from the most that a batch can hold | There is none of any use. A turn ends by time and bytes, not by calls, and one call can commit any number of transactions |
| Drop `commits` | Done at first, and taken back: a program that reads it would see nothing, which has always meant "no writes" |

A restore and its dry run now also say that ids will be given out again.

**Tests.** `dryrun_test.go` in `test/backup` and in `cluster/restore`. The one for the migration failed 4 times of 4 without its fix. Its first form passed without it: a slow migration counts as bulk work, which ends its turn anyway.

**Cost.** One more entry for a migration behind which writes have waited. A dry run no longer waits for an upload.
