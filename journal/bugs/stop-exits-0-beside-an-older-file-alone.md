# A stop exits 0 beside an older `NAME.db` that was put back without its folder

Status: open

**Found by.** The tester of [the fix for whole folders](stop-exits-0-beside-an-unjudged-file.md).

**How it shows.** An older file of the same size is copied over that of a stopped node. The node starts and stops with exit code 0, and the file has 1 of 10 rows.

**Cause.** The check after a start reads the manifest, and no page. So this is found only as rot is: by use, or by the search for it.

**To try.** Record a plain file's modification time, and read the file whole if that has changed.

**Test.** `sim.TestStopBesideAFileThatWasPutBackAlone` is expected to fail.
