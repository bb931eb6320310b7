# After a move to another bucket, each revocation said that it was not in the backup

Status: fixed

**Found by.** The tester of archives.

**How it showed.** The nodes had lost their access to the old bucket. Each revocation then warned that it was not saved, though the status was ok.

**Cause.** A former archive is told of the first revocation that it misses. A failure of that shared the warning of the present one.

**Fix.** It has a warning of its own, which names the former archive, and ends once one revocation has reached it or its history is past keeping.
That warning stays, since it is true: a 403 does not show that the archive is gone, and a recovery from it would undo the revocation.

**Test.** `TestAFormerArchiveIsNamedUntilItHasHeardOfARevocation` in `test/backup`.

**Cost.** None.
