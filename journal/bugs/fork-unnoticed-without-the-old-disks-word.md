# The last copy of a lost write was overwritten unless the old disk owned up

Status: fixed

**Found by.** A developer, while mending [forks that went unnoticed](forked-histories-go-unnoticed.md).

**How it showed.** A and B take a write, and A is killed before it has recorded the commit. B starts on a snapshot from three seconds
earlier, is believed, goes on with C, and goes down. When A returned, C brought it level: nothing was set aside, nothing warned, and
`salvage` no longer found the write. The same happened if B was cut off from A, or had restarted both before and after the restore.

**Cause.** A had seen B further on than its snapshot, but only B could tell from that that it had served from an old disk.

**Fix.** A node tells its peers where its last 16 boots ended. They store that and pass it on, with how far they have seen it since
(`peers/hearsay.go`). If neither of two such histories leads to the other, both nodes act as on B's own word. The list is in the header of
every frame until the receiver confirms it, so no entry can arrive before it. Asking once, at a start, would miss a node that was only
cut off. Where one boot began would not be enough, since B may have restarted on either side.

**Test.** `sim.TestOldDiskIsFoundOutWithoutItsOwnWord`, `sim.TestOldDiskIsFoundOutByANodeThatKeptRunning` and
`witness.TestHistoriesPartOnlyIfAnOldCopyHasServed`. [Some forks](some-forks-go-unnoticed.md) are still missed.

**Cost.** The frames have a new format, and their header 11 bytes more. After a node's start, some frames also carry about 200 bytes for
each node that their sender knows, and the log has a record of that size for each peer. With A set aside and B down, the database waits for a
rescue, where it used to go on without the write.

The histories of removed nodes are kept, since a node that served from an old disk may be removed before the witnesses of its two histories meet. Only disks that
have sent frames to this very disk count, and at most 8 of a name besides those that hold replicas. Each takes up to 253 bytes of such a header, against a bound of 65 MiB
on a message. To compare two lists took 0.4 ms with 100 disks, 17 ms with 1,000 and 1.8 s with 10,000, so at some 6,000 a node would look silent while it did.
