# A leader that was paused uploaded rows after their erasure

Status: fixed

**Found by.** The tester of the operator's tools. After a first fix, the same case still showed in one run of four.

**How it showed.** The row was in a new pack 12 s after `db erase` had exited 0. After the first fix it was in a base, which only the hourly sweep would have deleted.

**Cause.** An erasure bars uploads at the nodes that answer it, and waits for no other. At first only a pack that was over 2 s old was compared with the erasures' marks. The first fix compared every pack, and nothing else.
And no look before an upload can suffice, since the node may be paused just after it.

**Fix.** Each side writes before it looks (`backup/gate.go`). An erasure puts its marks, and then lists the objects and packs. A node lists the marks after each of its uploads has ended, in success or failure, and removes what they name.
Whichever comes second sees the other. It needs no clock, and no node has to know that it was taken for dead.

| What has rows | Before its upload | After it | If the node dies first |
|---|---|---|---|
| A base: the first, a renewal, or that of a kept copy | A listing, unless one has ended within 2 s | Deleted | The hourly sweep |
| A log: of a mend, of the reserve, or of a regrouping | The same | Deleted | The same |
| A pack, from the spool or from memory | A listing, which a backlog shares | Regrouped without them | Its next start, or a steward after two hours |
| A pack from before a restart | The same | The same, once all those are sent | The same |
| The parts of an unfinished upload | | The erasure drops the database's own, and those of the packs of each node that has not answered | Its next start, the sweep, or the bucket's lifecycle rule |

Settings, ends and markers have no rows, and are deleted like a log. Every listing of the marks, whatever it was for, bars their groups at that node.

Two more holes were found by reading:

- The erasure counted the packs from before it had put its marks. A pack that arrived in between was seen by neither side. It lists them again.
- A mark expired a day after the retention, so a node that was away for longer had nothing to go by. It now stays until every node that has not been removed has answered that it has barred the group.

**A wrong turn.** A barred upload is dropped and reports success. So a leader that had not yet heard of the deletion found no base, saved one, and looked again, without a pause. It now does no job for such a group.

**What remains.** [The late object does arrive](upload-arrives-after-its-erasure.md), before it is deleted.

**Tests.** `TestAFileThatArrivesAfterItsErasureIsTakenBack` in `test/backup`; `saver.TestANodeThatWakesAfterAnErasureUploadsNoneOfIt`, `TestAnUploadThatAnErasureHasOvertakenIsTakenBack`,
`TestAPackThatAnErasureHasOvertakenIsRegroupedAtOnce` and `TestTheMarkOfAnErasureStaysWhileANodeIsAway`; `backup.TestANewPackLeavesOutWhatWasErasedWhileItsNodeWasPaused`.

**Cost.** Two listings for each pack, so 1,440 an hour for a busy node, and one a second while it uploads anything else. An idle node makes none. No upload waits for the listing that follows it.
