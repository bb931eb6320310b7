# An erasure leaves the pages of an interrupted upload

Status: open

**Found by.** The tester of contracts.

**How it shows.** A node is killed while it saves a database to a directory. `db erase` exits 0, and a `.tmp` file with sealed pages stays for a day, or for good if the archive is left before that. By the code, the parts of a multipart upload stay in S3 likewise.

**Cause.** An erasure deletes what is listed, and no listing has unfinished uploads.

**Left to try.** No fix has been tried. Give a store a way to clear a prefix, which on S3 lists and aborts multipart uploads.

**Test.** `saver.TestAnErasureLeavesNoUnfinishedUpload`.
