# An archive that is deleted from a directory passes for an unmounted one

Status: open

**Found by.** The tester of the operator's tools.

**How it showed.** With `file://`, after `rm -r` of a former archive, every revocation warned for 30 days that a recovery from it would undo that.
After `rm -r` of the current one, `backup start` at the same URL was refused, even with `--discard-unsaved`.

**Cause.** A directory that is missing may be on a volume that is not mounted.

**Fix.** `backup start --discard-unsaved` now begins a new archive. The refusal and the warning say what ends them: an empty directory in the archive's place.

**Why the warning stays.** A later archive beside the missing one does not show that it was deleted. The nodes see just the same if the volume was unmounted or swapped, and the later one begun meanwhile.
A recovery from that volume would accept the revoked token, so there the warning is true.

**Test.** `TestAnArchiveThatWasDeletedFromADirectoryCanBeLeft` in `test/backup`, whose check for the warning is expected to fail.

**Cost.** None.
