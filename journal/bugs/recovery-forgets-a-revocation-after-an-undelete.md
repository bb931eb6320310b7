# A recovery revived tokens, and an undelete lifted a suspension

Status: fixed

**Found by.** The tester of access, and a later tester of backup.

**How it showed.** Revoked tokens worked after a recovery, if the database had been undeleted since (`recovery-forgets-a-revocation-after-an-undelete`) or the archive replaced
(`recovery-of-a-replaced-archive-forgets-revocations`). A suspended database came back open (`undelete-lifts-a-suspension`).

**Cause.** Settings were followed only through rescues, and one archive's end passed for the present. An undelete was made like a fork.

**Fix.** `restore/tokens.go` keeps an epoch only if it is still the name's at the end of all its later groups and archives. The topology remembers an archive that the cluster has left,
and the next revocation marks that as outdated. Marking it at the stop would have ended every token of a planned move. An undelete keeps the suspension.

The first version had three faults of its own. A later archive that had only lists hid the mark (`unfinished-next-archive-revives-a-token`). A rehearsal's archive ended the real tokens
(`rehearsals-cleanup-ends-the-real-tokens`). A former bucket that refused gave a warning that blamed the present one (`closed-former-bucket-warns-on-every-revocation`).

**Test.** In `test/backup`: `TestARecoveryKeepsOnlyTheTokensThatWereGoodAtTheEnd`, `TestAnArchiveThatWasLeftHearsOfARevocation`, `TestARehearsalEndsNoToken`, `TestAnUndeleteKeepsASuspension`.

**Cost.** A database that is recovered from before its deletion needs new tokens. While a former bucket cannot be reached, each revocation warns of it and may wait three seconds, for as long as its history was to be kept.
The mark waits for `cluster upgrade`.
