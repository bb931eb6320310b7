# An object that had once been missing was never used again

Status: fixed

**How it showed.** An operator put a lost base back, and the undelete still said that the backup lacked it.

**Cause.** A note of loss outweighed the object that was listed beside it.

**Fix.** A restore tries every object that is listed, whatever its notes, and goes round those that fail. A verification deletes the notes of one that is sound.

**Test.** `saver.TestAnObjectThatComesBackIsUsedAgain`.

**Cost.** Restores and verifications download a damaged object again.

**Found by.** The tester of backup.
