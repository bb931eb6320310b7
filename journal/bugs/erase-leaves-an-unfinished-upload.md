# An erasure leaves the pages of an interrupted upload

Status: fixed

**Found by.** The tester of contracts.

**How it shows.** A node is killed while it saves a database to a directory. `db erase` exits 0, and a `.tmp` file with sealed pages stays for a day, or for good if the archive is left before that. By the code, the parts of a multipart upload stay in S3 likewise.

**Cause.** An erasure deletes what is listed, and no listing has unfinished uploads.

**Fix.** Whatever deletes a database from the archive first drops the unfinished uploads under its prefix. A node drops those of its own packs when it starts, and a steward those of a dead node whose packs it regroups.
On S3 that takes the right to list and abort multipart uploads. Without it they are left to the bucket's lifecycle rule, as before.

**Tests.** `saver.TestAnErasureLeavesNoUnfinishedUpload`, `TestAStartDropsThePackThatACrashHasInterrupted` and `store.TestUnfinishedUploadsAreDroppedByPrefix`.

**Cost.** One more request for each start, and for each database that is erased or expires.
