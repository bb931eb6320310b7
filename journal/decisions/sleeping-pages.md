# A sleeping database keeps its hot pages

**Decision.** A head that closes leaves its pages to the store as a standby, and a file that falls asleep keeps its standby, at the leader and at the heir. They stay for as long as a third of the
room for kept pages is free. Where nothing was kept, every miss in a busy file fetches a region. Keys that have expired during a sleep go a batch at a time.

All runs are of secure reference nodes at full size, beside a process that takes a quarter of each node's CPU in bursts of up to 8 ms. All passed their audits.

## The problem

Five nodes at 26ee1cc3 had five minutes of load, slept for 15 s, lost their page caches and were offered 15,000 writes a second. They failed 23,499.

| Second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Acknowledged, thousands | 0.8 | 3.3 | 7.9 | 11.2 | 13.4 | 14.0 | 16.0 | 18.3 | 19.6 | 20.8 | 17.4 |
| One node's reads | 2,863 | 2,854 | 2,696 | 2,701 | 2,592 | 2,499 | 2,246 | 2,269 | 1,403 | 1,020 | 888 |
| Their mean, KiB | 25 | 34 | 26 | 18 | 17 | 17 | 17 | 18 | 19 | 16 | 16 |

In the first four seconds, fetching pages took 23% of the cores and handshakes 7%. Three seconds after the load ended, each node had freed the very pages that it now read back.

**Keys were not the cause.** Building their index had 2% of the CPU in those seconds, or 1 ms a firm, besides its waits for the disk. It covers the last ten minutes of use, and not a database's history: a thousand keys take three pages.
It is still built at each first keyed write, and the bar is met with that.

## The least that a start must read

By arithmetic, for a node that leads 80 firms, on a disk of 3,000 operations and 125 MiB a second:

| The pages are | It must read | Which takes |
|---|---|---|
| In `NAME.db` alone, as after a stop | [33,000 regions](cold-starts.md#the-limit) | 13 s |
| In hot files | About 450 MB, and some 40 pages of each firm for its schema, inner pages and keys | 4 to 5 s |
| In the process | Each firm's folder and manifest, about five operations, and the leaves that its last load never came to | Under 1 s |

A call that waits a second for a connection has failed, and a robbed core has little to spare for a backlog. So only the last row can meet the bar, and no order of reading can.

## What is kept

| Option | |
|---|---|
| Leave the database open | It would also keep the connection and the keys' index, which are 1.3 ms of a first turn. But an open database is surveyed and swept, and a quiet group must do nothing. Not built |
| Sweep the hot file back in after the last checkpoint | It needs no new state in `pages`, but reads 450 MB just when all files want their checkpoints. Not built |
| **Turn the head into a standby** | It is the reverse of a takeover, and one assignment. The last checkpoint then reads nothing either, and a hand-over can leave the old leader warm |

A head does so only if it shows just what is committed. The standby then rehearses, which adds the inner pages and the keys, and the file closes its descriptors and leaves the survey.
Followers' pages go first when room is short, and then those that have slept longest. A replica that keeps pages does not become dormant; each has at least 256 KiB, which bounds their number.

A checkpoint used to drop all that its hot file no longer had. So four single writes, or the fold after half an hour, would have undone it all. One that changes under an eighth of what is kept now drops nothing, while there is room.
That is tested, and was not timed.

## Regions

The mean read of 17 KiB is one region of 48 and two single pages. A head asked for a region, and then for its page; if that was there, it counted a hit and went back to single pages.
But the first call gives up Go's processor, and on a busy core the disk is done before that comes back. So the rule turned itself off just when it was needed.
Now one read that does not wait asks for the whole region. If it is cached, that costs a copy and no turn its place, so hits need no counting.

## Results

Five nodes on a quiet machine, with 420 databases: 60 s of load, `begin`, and then `cold`. The builds alternated, and the host took under 0.1%.
`begin` shows the pages that are kept. `cold` restarts every node, and so shows the regions by themselves.

| | 26ee1cc3 | With all of the above |
|---|---|---|
| `begin`: failed | 3,254; 598; 1,867 | 0; 0; 0 |
| p99 of its first second, ms | 3,932; 3,489; 4,194 | 860; 561; 942 |
| First second whose p99 was under 150 ms | 10; 9; 9 | 2; 1; 2 |
| A node's reads in the first 5 s | 13,100; 13,600; 13,600 | 4,500; 4,100; 5,300 |
| `cold`: failed | 40,692; 50,689; 52,485 | 27,176; 28,983; 46,042 |
| First second whose p99 was under 150 ms | 13; 13; 15 | 10; 12; 12 |
| The 60 s before: µs a write | 227; 220; 222 | 225; 221; 230 |

With the kept pages alone, three nodes at 9,000 a second failed nothing after 160 s of load, twice, and held from 1 s on.

The regions gain less where the CPU is the limit. On three nodes of a crowded machine, whose host took 3%, one run each. The power loss without them came second, and had more to replay:

| | Without them | With them |
|---|---|---|
| `cold`: failed | 59,681 | 61,772 |
| `power-all`: from the first acknowledged write until every busy database had one | 13.4 s | 8.1 s |
| `power-all`: refused | 19,993 | 3,259 |

In the wide shape, on three small nodes in memory, one pair of runs showed no cost: 412 and 405 µs a write at 6,000 a second, and medians of 1.1 and 1.0 ms at 600. Transactions, reads and nodes of four CPUs were not timed.

**Expiry** was not timed, since no phase sleeps for ten minutes. By arithmetic, five minutes of load leave a node 450,000 keys in 8,000 pages, and the first 22 keyed writes of each firm read them all.
Now a full batch is followed by a pause of 2.4 s, or of 128 keys.

## What remains

**A start after a restart of all nodes still fails writes for about ten seconds.** With regions the disks move about 100 to 125 MiB a second until the seventh, so that is near the first row above.

- A stop could leave the hot file beside the plain one, as a cache, which would make it the second row. That is a new file with rows in it, which the books of space and erasure would have to know. Not built.
- After a power loss the log's replay has the disk for the first three seconds.
- Handshakes take 5 to 8% of the cores there, half of it the client's choice of key exchange. Dials that have waited for 10 s time out together, and the generator then drops some thousand more calls. Their pace was left as it is.

## Tests

`TestAHeadLeavesItsBlocksToTheNext`, `TestAHeadLeavesNothingThatIsNotCommitted`, `TestATrickleOfWritesLetsNoBlocksGoUnlessRoomIsShort` and `TestABusyFileIsFetchedByRegionsOnce` in `pages`;
`sleep_test.go` in `replica/files`; `TestKeysThatHaveExpiredInASleepGoByAndBy` in `database`. The model test and the simulator close heads at any moment, and so meet such standbys too.
