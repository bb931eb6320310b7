# A former archive that the nodes cannot write to misses later revocations

Status: open

**Found by.** The tester of archives.

**How it showed.** After a move to another bucket, the nodes had lost their access to the old one. Each revocation then warned that it was not saved, though the status was ok.
The warning is true: a recovery from the old bucket accepts the revoked token.

**Cause.** A former archive is told of the first revocation that it misses, and this one cannot be.

**Fix.** Only the warning is mended: it names the former archive, and ends once one revocation has reached that or its history is past keeping.
A bucket that was closed before the move is the same whether or not anything was revoked since, so a recovery from it cannot tell. A 403 does not show that it is gone, so the warning must stay.
A mark at each move would help only if the bucket is still open then, and would end all tokens where none was revoked.

**Test.** `TestAFormerArchiveThatWasClosedRevivesNoToken` in `test/backup`, expected to fail, and `TestAFormerArchiveIsNamedUntilItHasHeardOfARevocation`.

**Cost.** None.
