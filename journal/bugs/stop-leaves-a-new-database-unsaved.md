# Stopping the backup left a new database unsaved

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** The bucket was full or slow, and a database was imported. `backup stop` exited 0, and a recovery lacked that database.

**Cause.** [The earlier fix](stop-with-a-full-bucket-drops-the-spool.md) took empty spools for proof that all was saved, unless something else was in doubt.
First files, settings and lists never pass through a spool, and a database counts as behind only after five minutes.

**Fix.** Every stop or move waits until every database and list is reported saved up to the time of the command, and is refused after ten seconds.

**Test.** `TestAStopGivesUpNoDatabaseThatWasNeverSaved` in `test/backup`.

**Cost.** A stop takes 0.2 s longer. During an outage, an idle cluster needs `--discard-unsaved` too once its directory has been written to, even if only with usage:
the nodes compare a list with the saved one only while they can use the store.
