# On a full disk, a neighbour's large snapshot ended a small one

Status: fixed

**Found by.** A tester of the fix for [a full disk that ends reports](full-disk-ends-snapshots.md).

**How it showed.** The read-only transactions of two databases kept replaced files of 110 and 25 MB when the disk filled. The small one got `NOT_APPLIED`, and
the large one went on. Alone, the small one went on.

**Cause.** The large file moved into memory first. For want of disk, snapshots were ended by what they kept on the disk alone, where the large one now had nothing.

**Fix.** Their memory counts too (`pages/holdings.go`).

**Test.** `pages.TestANeighboursFilesInMemoryEndNoSmallerSnapshot`.

**Cost.** None known.
