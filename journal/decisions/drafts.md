# Drafts: a full log still starts, votes and keeps

## The problem

A batch takes a block of 4 KiB, however little it holds. A start, its elections and the peers' positions are a dozen batches or more, of about 50 bytes each. A log on a disk
without a free block cannot grow, and cannot be freed while an entry waits for a checkpoint that has no room. It kept its last two files for such batches, but only by asking everybody to
write less. With all disks full, `sim.TestNodesRestartAndReadWithNoFreeBlock` ran out in 4 seeds of 800, and [a fix for a lost write](../bugs/restored-keeper-ends-a-fence.md) that
cost a few more blocks could not be made.

## The options

| | Failing seeds of 800 | |
|---|---|---|
| Keep 24 blocks in place of 16 | 37, from 6 | A threshold reserves nothing |
| A file of ballast, deleted when the log needs it | Not built | Another program takes the freed blocks first, and keeping uses up any fixed amount |
| Two slots for the standings alone | Not built | Votes and a new term's entry would still take a block each, and a position would no longer be atomic with the promises that it stands for |
| Two slots for the whole open batch | 0 | Built |

## The rule

While the log cannot grow or is nearly full, a batch of under one block is not closed. A *draft* of it overwrites the older of two slots in `log/slots`, a file of 8 KiB that is made with the log.
The batch stays open, and is written to its own place once it has filled a block. A node-wide record of unchanged size is overwritten within it. So positions take no room at all, and
votes and entries take their bytes. It is still one write and one sync, and nothing above `raftlog` can tell. A log with room never drafts.

What had to be kept:

- **Damage is never silent.** An idle log writes its draft to both slots, as it appends a trailer to a batch. A draft vouches for the batches before it, as a header would. The batch before
  a draft says that one may follow, so a missing file is damage, and an earlier build refuses the log.
- **A torn batch stays torn.** The batch and its drafts begin alike, so a second torn write could complete the first, and hide the drafts made in between. After a torn batch the next is closed at once.
- **A start changes nothing that it has not understood.** The file was at first made by `Open`, before the engine had read the bases. Three random seeds of 2,000 caught that.

## What it uncovered

A full log used to creep past its limit, and that had hidden two faults.

- One batch of 200 KB was most of a log of 256 KiB. The entries at its end were too young to be spilled, and held all of it. With nothing to age them, the log stayed full for good. In a full
  log, age now counts from the start of what a stream holds.
- A leader judged growth by its own file on disk. A full follower had already shrunk its own, so a write that made the database larger again was proposed unasked, and could not commit.
  Followers' growth now counts from the size before the write.

## Limits

Each start still takes about 12 bytes for every earlier one, and each election about 40. A log from an earlier build whose disk lacks the 8 KiB goes on without slots until a start finds room.

At first the slots came on top of `--log-limit`, which broke its promise by 8 KiB. They now count within it, and that costs a node one segment of at least 32. The simulator names its own segments and keeps them all:
with one fewer, 25 seeds of 127 never fell silent. In the one that we traced, an idle log with segments of two blocks recycled them without end. A real segment has at least 64.
