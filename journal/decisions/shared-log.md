# The shared log

**Problem.** Thousands of groups must share one write and one sync per round, on a node with one CPU. The log
must also tell a torn tail, which is dropped, from damage to something acknowledged, which must stop the node
from voting; and it must free space although most groups sleep and write nothing.

## What was chosen

- **One byte sequence, cut into files** (16 MiB when this was measured; now a 32nd of the log's limit, at most 64).
  A batch is a 32-byte header and records, padded to 4 KiB, and simply runs on into the next file.
  Cutting batches into per-file fragments was the first sketch; it needed a
  chain of checksums to keep the remains of a torn batch from joining a new one. With one header there are no remains.
- **The header is the stamp.** One batch is in flight at a time, so any valid header proves that everything before
  it was synced. On a bad batch, `Open` searches all later blocks of all files: a header there means damage, none
  means a tear. Headers carry their position (recycled contents never match) and a hash seeded with a random log id
  (a tenant cannot plant one in a blob).
- **Missing files.** A gap shows in the names. Lost first files show against the last trim record. Lost last files
  show because the file for the position *after* a batch is created before the batch is written.
- **No second queue for reclamation.** A sleeping group is one base record, which repeats its Raft state. It is
  appended again, then a trim record, and files go once that is durable. The first sketch tracked a durable base
  beside the current one; the log's own order makes that unnecessary.
- **Direct writes, cached reads.** A group's entries lie scattered among its neighbours', so replay after a
  restart through direct reads would cost one disk request per entry. This was reasoned, not measured.
- **A reserve of four files**, allocated and not written, so a new node does no I/O for them. When the disk cannot
  supply the reserve, the log frees all it can and turns over in the files it has.
- **The limit is on the directory.** It used to be on the bytes in use, so up to ten partly used and spare files
  came on top (2,057 MiB were seen under a limit of 1,994). Now spare files are kept only as far as they fit, and
  the log counts as full four files early: one for each ragged end, two for writes already under way. Having the
  writer wait for a file would be stricter, but the records that free the log go through the same writer.

## Groups that are stuck

The log is freed from its old end, behind checkpoints. A group without a majority may hold uncommitted entries, or the
beginning of a large write, for days. No checkpoint frees those, and they may not be dropped: the absent replicas may have
finished the write.

| Option | What happened |
|---|---|
| Write them again at the log's end whenever they get old (until `7e4d46f`) | Works while they are small. Groups chased each other until copies stopped counting as age. And no copying makes room when they are as large as the log: 1 simulator seed in 50,000 stalled, and 11, 7, 12 and 1 of 200 seeds in four scenarios |
| Let the base move into the unit, with its beginning in a side file | Not built. It breaks invariant 3, and does nothing for uncommitted entries |
| Leave them out of the limit, in place | Not built. Segments are freed in order, so all that came after would stay too |
| **Spill** them to a file of their own, inside `raftlog` | Kept. The three seeds pass, and those four scenarios pass with 200 seeds each |

A spill is one more place where a stream's entries may be, so Raft and the engine do not know of it. It costs two syncs for
each stuck group, once (a node that returns under load makes a few small ones), where copying went on for ever. It needs new space, which copying did not: on a disk that is full
to the last block a stuck group holds the log until space returns.

Two things went wrong first. A log with all its spare files went over its limit by one tiny spill, so spare files now leave room for a
segment's worth. And a scenario that needed a log to be full of one write could no longer fill it. It now makes spills fail, and since it
had caught its bug in only one seed of ten, a second one was added that catches it in the first.

Left as they are: a spill heeds neither the disk's reserve nor the pace of other file work, and the simulator's check of the log's size counts only segments.

On real processes, `TestMajorityLostInALargeWrite` passed 20 runs of 20, and fails with spills switched off. Its first draft had four nodes
and hung now and then, because the two that it killed could be the directory's majority too.

## Measured

`go test -bench . ./internal/raftlog`: batches of 200 entries of 1,000 bytes over 3,600 groups, including the
appends, on a virtual ext4 disk shared with other work.

| | per batch |
|---|---|
| Freshly allocated files (a sync also commits the file system's journal) | 372, 422 µs |
| Recycled files | 260, 289 µs |
| Recycled, on tmpfs (so CPU only) | 91 µs, or 0.46 µs an entry |

Filling new files with zeros first would buy the difference during the log's first lap only, for twice the
bytes written, so it is not done. [Small batches now do](quiet-nodes.md). `Open` on 512 MiB: 0.99 GB/s over three runs of which the first was cold, 2.2 GB/s over ten.

## Tested

A model test crashes the disk before a random call inside batch writes and chores, with and without power loss,
with a full disk and slow reads: 300 seeds free about 19,000 segments. A second one damages closed logs in six
ways, 3,600 times; each is reported or harmless.

## Limits

- Damage to the very last batch looks like a tear. An empty batch is appended on `Close` and after five idle
  calls of `Maintain`, so this takes a crash of a busy node *and* rot in the batch of its last few milliseconds.
- If every file is lost, the log looks new. Node identity deals with that.
