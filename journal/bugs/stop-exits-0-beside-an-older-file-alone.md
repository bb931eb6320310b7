# A stop exited 0 beside an older `NAME.db` that was put back without its folder

Status: fixed

**Found by.** The tester of [the fix for whole folders](stop-exits-0-beside-an-unjudged-file.md), who also saw it with a folder that was put back under a running node.

**How it showed.** An older file of the same size was copied over that of a stopped node. The node started and stopped with exit code 0, and the file had 1 of 10 rows.

**Cause.** The check after a start read the manifest, and no page. So this was found only as rot is: by use, or by the search for it.

**Fix.** A manifest is written after its file. A file whose ctime is later than the manifest's mtime is therefore read whole (`pages/touched.go`): after a start, before a stop, and before a checkpoint or a repair would hide the change under
a new manifest. The manifest is then touched, so no format changes. The ctime, unlike the mtime, shows `cp -p` and `mv` too. A stop repeats the check of the start for each loaded replica whose file is closed.

At first the manifest's ctime counted, and a tester hid an older file with `chown -R`, as chown-hides-an-older-file.
A `touch` of the manifest [hid it too](touched-manifest-hides-an-older-file.md).

**Test.** `sim.TestStopBesideAFileThatWasPutBackAlone`, `sim.TestStopBesideAFileThatWasPutBackUnderARunningNode`, `pages.TestNoCheckpointHidesAFileThatWasPutBack`.

**Cost.** Not timed. SIGTERM reads one header for each quiet file. A file is read once more after a crash in its checkpoint, after a copy or a `chown` of the directory, and if 0.1.0 had received it and never written to it.
