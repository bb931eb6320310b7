# A former archive that the nodes could not write to missed later revocations

Status: fixed

**Found by.** The tester of archives.

**How it showed.** After a move to another bucket, the nodes had lost their access to the old one. Each revocation then succeeded with a warning, and a recovery from the old bucket accepted the revoked token.

**Cause.** A former archive was marked only at the first revocation that it missed, and by then it was closed.

**Fix.** It is marked as soon as another archive takes its place. If that fails, revocations answer `OUTCOME_UNKNOWN` until it has been marked, or `--discard-unsaved` has given it up.

**What was weighed.** We first marked at `backup stop` too, and refused to leave an archive that could not be marked, which needed no list of former archives.
An existing test showed the price: after a stop, a planned move to new machines by `backup recover` lost every token. So a stopped cluster's last archive is still marked by the first revocation, or by the next start.

**Tests.** `former_test.go` and `TestAnArchiveThatWasLeftHearsOfARevocation` in `test/backup`.

**Cost.** A recovery from an archive whose successor is in another bucket needs new tokens even if none was revoked, unless it is given `--keep-tokens`.
