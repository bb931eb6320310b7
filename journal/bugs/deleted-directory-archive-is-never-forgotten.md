# An archive that was deleted from a directory passed for an unmounted one

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** With `file://`, after `rm -r` of a former archive, every revocation warned for 30 days that a recovery from it would undo that.
After `rm -r` of the current one, `backup start` at the same URL was refused, even with `--discard-unsaved`.

**Cause.** A directory that is missing may be on a volume that is not mounted, and a former archive was still to be written to.

**Fix.** An archive [is marked when another replaces it](closed-former-bucket-warns-on-every-revocation.md), and is then not looked at again. For one that is missing before that, `--discard-unsaved` is the operator's word that it was deleted.

**Test.** `TestAnArchiveThatWasDeletedFromADirectoryCanBeLeft` in `test/backup`.

**Cost.** None.
