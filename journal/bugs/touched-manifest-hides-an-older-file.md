# A stop exited 0 beside an older `NAME.db` if its manifest had been touched too

Status: fixed

**Found by.** The fixer of [the older file alone](stop-exits-0-beside-an-older-file-alone.md), from the code.

**How it showed.** In the simulator, and with `touch` on real nodes. An older file was copied over a replica's, and the manifest over itself. The next stop was clean, and the file lacked a write.

**Cause.** Any manifest that was written later than its file vouched for it, whoever had written it. A stop also passed over the files that were open, whose stores took every change for their own.

**Fix.** A manifest vouches for one exact ctime, whose mark is the fraction of a second in its mtime (`pages/touched.go`). A checkpoint renews the mark only if it fitted before. A stop reads every loaded replica's file that lacks it, open or not.
No format changes, and a clock that is set back hides nothing.

A file that is replaced during its own checkpoint is still found only later, by use or by the search for rot. [Dormant replicas](stop-passes-over-a-dormant-file.md) came later.
On a file system with whole seconds the mark says no more than the order did.

**Test.** `sim.TestStopBesideAFileThatWasPutBackBeforeItsManifestWasCopied`, `pages.TestACheckpointVouchesOnlyForAFileThatWasVouchedFor`.

**Cost.** Up to six `stat` calls and one `utimensat` for each checkpoint, which was not timed. Each file of 0.1.0 is read once after the upgrade, in the background, and a stop or a repair waits for that.
