# Page deltas: diffing, hashing and flushing

A posting dirties about ten 4 KiB pages and changes a few bytes in most. The leader must turn that
into a delta, and three replicas must get it into their files, within a budget of 125 µs a posting
for the whole cluster. `internal/pages` does both.

## Measured

`BenchmarkPosting`: ten pages a posting, eight hot and two at random in a 20 MB file on ext4, a
flush every 200 postings, one pinned CPU of a busy machine. The deltas average 1,145 bytes. The
first column includes two reads from the file that SQLite would have caused anyway, and the
stopwatch around each write.

| Largest write to the file | Leader: writes and seal | Leader: flush | Follower: flush |
|---|---|---|---|
| 4 KiB | 14.7–14.9 µs | 3.7 µs | 4.8–4.9 µs |
| **32 KiB** | 14.2–14.6 µs | 3.4–3.6 µs | 4.4–4.5 µs |
| 1 MiB | 14.1–14.4 µs | 4.2 µs | 5.2–5.3 µs |

Files laid down in large writes are cached in large folios, and patching them costs more. 32 KiB
avoids that and still merges adjacent blocks. The leader flushes faster because it copies blocks
from its overlay instead of reading and patching them.

## Decisions

The alternatives were reasoned about, not built.

- **Diff at the seal, not at each write.** A write only copies the page into an immutable frame.
  Transactions sealed together then share one diff and one hash per block, and rollback and
  snapshots just keep old frames. The price is that the size of an unsealed delta is known only as
  an upper bound, so the 256 MiB limit counts whole changed blocks.
- **Overwrites and zero runs, but no copy run.** A copy would shrink B-tree pointer shifts, but
  cannot be replayed onto a file that a crash left between versions. Without it the file needs no
  journal.
- **A truncation is just a smaller size.** The head covers dropped blocks with zeros, so shrinking
  and regrowing in one unit is an ordinary diff. A block of zeros hashes to 0, so holes cost
  nothing.
- **Hash a block once per flush, after patching.** Checking the old block as well finds nothing
  more: rot that the patches do not overwrite fails the new hash.
- **Write the hashes only at a checkpoint.** Deltas carry them, so replay repairs the sidecar as it
  repairs the file, and a flush touches one file instead of two. An open file's hashes stay in
  memory: 0.2% of its size.

## A wrong guess

The first flush truncated the file only if a batch went below its starting size. That is wrong
after a crash or a full disk: a batch that grows the file, shrinks it and grows it again over a hole
finds the old bytes in the hole. Flush now always cuts the file back to the blocks that it starts
from. `TestModel` covers such schedules.

## Opening a head over pending deltas

A head at first opened only on a fully flushed file. On a disk with no free block that flush never
succeeds, so an idle database could not even be read. Next it could take the pending deltas into its
overlay, but the engine still flushed first whenever it could. That put a flush, and any checkpoint
already running on the file, between an election and the first write.

Now the head keeps the list of deltas, and patches each block as it reads it. Deltas only overwrite,
so it does not matter how far a concurrent flush has got. `TestModel` failed two first attempts: one
kept a truncated block that had never been read, and one let a snapshot start from a saved block that an
inherited truncation had cut off.
