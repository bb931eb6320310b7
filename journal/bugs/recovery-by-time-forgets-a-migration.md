# A recovery by time had databases with a migration, and a cluster without it

Status: fixed

**Found by.** The tester of backup, from the code, and the tester of the operator's tools.

**How it showed.** It exited with 0, and new databases lacked the migration. That took a time within seconds of `flotilla migrate`, or within an outage of the bucket. A hold that had just been released came back too.

**Cause.** Changes are dated by their commit, and the list of migrations by its upload.

**Fix.** A resumption and the release of a hold are now saved before they are answered, like a hold. The recovery names each database that has a migration which the list lacks, and exits with 3.
It does not install that one, since nothing tells whether it was still paused at the time. One that no database had by then is left out without a word.
Saving each submission at once was tried and undone: a folder of 200 files then put 127 MB of lists into the bucket, in place of 1 MB.

**Test.** `TestARecoveryToJustAfterAReleaseHasNoHold` and `TestARecoveryNamesAMigrationThatWasSavedLate` in `test/backup`.

**Cost.** An upload of the list for each such request, and a wait of up to four seconds while the store hangs.
