# The full rate meets sleeping databases

**Decision.** An import leaves the page cache to leaders. A handshake is charged as it is let in. A turn that waits for the disk goes on with its calls.
A node that has just woken refuses nothing for three seconds. With empty caches a start still takes ten seconds, which is the disk's limit. Databases that have been used now [keep their pages](sleeping-pages.md), and hits are no longer counted.

Runs are of three secure reference nodes with 240 busy firms at full size, so that 18,000 writes/s loads each as 30,000 does five. To stand for a machine that is 1.7 times slower, some offered
15,300 to 17,000/s and had disks that were 1.7 times faster. The machine was busy beside them, and they were not audited.

## The limit

A node leads 1.6 GB. Three tenths of that are leaves of the index on a random key, which lie all over each file, and every posting wants one. Single pages would take 120,000 reads, or 46 s.
Regions of 48 KiB use both of the disk's caps at once, and take 33,000 reads, or 13 s. At 3,000 postings a second the misses outrun the disk for the first 5 s, and the queue is gone after about 10.
That is [what was measured](disk-budget.md#a-cold-start), and no order of reading does better: the followers' disks have leaders of their own. So only a cache that is not empty helps.

## Where the time went

| Share of a node's CPU, in seconds 2 to 5 from empty caches | % |
|---|---|
| Turns. 72 µs a call, against 53 in full turns | 38 |
| Fetching regions: 25 µs each for twelve pages of cache, and the read | 17 |
| Sockets and routing | 12 |
| The engine. An entry had under two calls | 12 |
| Switching threads | 7 |
| Handshakes | 5, but 30 to 40 in the first second |
| Idle | 5 |

Opening databases and preparing their statements were a few percent of the first second. On a machine whose memory is in fragments, huge pages took up to 9% more for half a minute, mostly to compact it. That is not mended.

## What changed

| Cause | Change | By itself |
|---|---|---|
| An import wrote 5 GB through a cache of 2.6, so half of the leaders' files were gone | A founding follower evicts its copy, once the node's files pass half of the cache (bc6086f6) | Waits for the disk after an import fell from 2,000 to 3,000 a second to under 30 |
| A connection waited for its share before its client's first message had come. Thousands were let in for nothing, and then computed unpaced: 30% of one node for 2.5 s, and 37 µs a write on rented machines | The usual cost is charged as it is let in (0d7d2090) | See below |
| A turn's millisecond counted its waits for the disk, so each miss ended it | 4 ms more for each of eight waits (281a2833) | 4,800 entries a second in place of 8,000 |
| Only 16 workers stayed, and each new one parsed its first calls in full | 64 stay (4e44f411) | That was 2.7% of the CPU |
| A node refused calls after 1.4 s of late turns, and would have caught up in the next | 2.8 s (2813f850) | See below |
| A file that was half cached was still fetched by regions, each of which cost a turn its place | Hits count against misses (be54740f) | Not measured |

| The warm-up after an import, one run each | Rate | p99 in each second, ms |
|---|---|---|
| dde3e70a | 15,300 | 758, 1,024, dropped, 1,057, 963, 782, 492, 196, 70 |
| With the cache and the longer turns | 17,000 | 795, 922, 717, 358, 46 |
| And 64 workers, on reference disks | 18,000 | refused, refused, refused, 46 |
| With all of them, at half size | 20,000 | 379, 317, 197, 74 |

## From empty caches, no gain is shown

At b6c25071 all nodes were restarted six times, and offered 15,300/s for 11 s. These are the writes acknowledged a second, in the order of the runs. None refused a call, but the generator dropped
13,000 to 63,000 for want of a connection, and only one held within that time.

| | First three | Last three |
|---|---|---|
| As built | 9,903 | 14,143 |
| Without the longer turns, the 64 workers, the early charge and the later refusals | 11,246 | 13,192 |
| Without the three earlier changes to cold fetches (44c95448, e5b83c1d, 0eaf5b1d) | 11,762 | 14,205 |

The machine's drift is larger than any difference. So **those three are still not defended**. They stay for now because the longer turns count on the first, and the others are a few lines each.

## What failed

**More connections while all are in use.** A cold node has about 500, and 1,500 would fill its turns. So handshakes kept a fifth or a third of the CPU while three quarters of the connections had a call.
Over the first 10 s at 17,000/s, the cluster acknowledged 13,878 and 16,060 a second without that, 15,115 and 13,521 with a fifth, and 13,759 with a third. Its rounds grew so long that it refused calls. It was never committed.
