# `backup start` at the URL that the status prints hid the backup from every recovery

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** To change `--keep`, the operator pasted the archive's URL. The start began a new archive inside the old one. A recovery from either URL opened the old one, and exited 0 without any later write.

**Cause.** A start took any URL for a bucket, and a recovery takes one that is named like an archive for that archive.

**Fix.** The URL of the cluster's own archive stands for its bucket. Any other that is or lies in an archive is refused.

**Test.** `TestNoArchiveIsBegunInsideAnother` in `test/backup`.

**Cost.** An archive that 0.1.0 has nested is still found only by its own URL. The upgrade steps say how to leave it.
