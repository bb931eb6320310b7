# After an export, a full disk still ended reports and read-only transactions

Status: fixed

**Found by.** A tester of the fix for [a full disk that ends reports](full-disk-ends-snapshots.md).

**How it showed.** A database of 15 MB was exported or verified, and then a read-only transaction began and outlasted a checkpoint. When another program
filled the disk, its next statement got `NOT_APPLIED`. Without the export it went on. An export that was still running did the same, and no space came free.

**Cause.** A hot file that a snapshot for copying had ever read could not move into memory, and still counted against the disk.

**Fix.** It is not counted while such a snapshot keeps it, since to end the others would not free it. Afterwards it moves like any other (`pages/holdings.go`).

**Test.** `pages.TestACopyEndsNoSnapshotOnAFullDisk`. It replaces the case of `TestASnapshotIsEndedIfItsFileCanBeKeptNowhere` that asked for the bug.

**Cost.** None known.
