# After a change of the secret, a recovery undid a revocation

Status: fixed

**Found by.** The tester of the archive.

**How it showed.** The last archive no longer opened with the cluster's secret, and was struck off without its mark.

**Cause.** An archive that did not open was taken for deleted, or for one whose tokens had ended.

**Fix.** Only a mark's name is read, so it is written without the key, unless nothing is left of the archive.

**Test.** `TestAnArchiveThatNoSecretOfTheClusterOpensIsStillMarked` in `test/backup`.

**Cost.** None.
