# One bad file in the spool cost the backup sound changes

Status: fixed

Cases: `rotten-spool-file-destroys-a-sound-pack`, `rotten-spool-file-is-uploaded-as-saved`, `rotten-leftover-drops-the-packs-after-it`, `missing-spool-file-stops-a-nodes-backup`.

**How it showed.** A flipped bit in a spooled pack made the next regrouping delete the bucket's sound copy. A pack that rotted while it waited was
uploaded, even over a sound one, and counted as saved. After a restart, one bad file had all later ones thrown away. A missing one stopped the node's uploads for good.

**Cause.** Each reader of the spool had its own idea of how far to trust it, and none looked for another copy.

**Fix.** One rule: a section is authenticated as it leaves the spool, and is given up, alone, only when the bucket has no sound copy either. Its
leader then mends the chain from the log. A pack that loses every section is uploaded empty, so its number leaves no hole; 0.1.0 reads such a pack.
Packs that have to wait for the store are synced.

**Test.** `saver.TestARegroupingTakesFromTheArchiveWhatHasRottedInTheSpool`, `saver.TestAPackThatRotsWhileItWaitsIsMendedFromTheLog`,
`saver.TestARepeatedUploadDoesNotReplaceASoundPack`, `saver.TestARottenLeftoverCostsNoOtherPack`.

**Cost.** Each change is decrypted twice more on its way, which was not timed. While the store is away, each pack takes two syncs.

**Found by.** The tester of backup.
