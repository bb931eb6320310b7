# A node, a link or a disk fails under load

**The problem.** On five separate machines a failover took 642, then 1,181, then 1,458 ms, each time longer
than the last. A stalled disk made the *healthy* nodes refuse requests, and took a node to 1.93 GB.

**How it was looked at.** A throwaway build logged when each busy group campaigned, won, got its tenure and had
its keys, and `/metrics` was read twice a second. Unless a figure says otherwise: five nodes on one Xeon core
each, beside other work, 15,000 writes/s, 6,000 databases at `--scale 0.1`. For the disk faults each node
had an ext4 file system of its own on a loop device, so that throttling one delayed no other. Most ran once.

## Where a failover's time went

Milliseconds after a SIGKILL, before any change, at `--scale 0.25` and after five minutes of load:

| | Noticed | Won | Tenure | Keys loaded |
|---|---|---|---|---|
| Median group | 24 | 66 | 113 | 143 |
| Last group | 25 | 76 | 179 | 463 |

- **Elections were not the problem**, although they take six paced rounds and two syncs. Nor were the 1,100
  sleeping groups' elections: they are over in three seconds, and a survivor's CPU was 60 to 68% meanwhile.
- **Keys.** Reading them cost 0.4 µs each, and there are more every minute for ten minutes. Worse, a turn
  that long is taken for a tenant's slow query and left a tenth of the CPU. That fits the failovers that grew,
  but was not reproduced at that size. [Summaries](idempotency-keys.md) made it 0.06 µs.
- **The flush before a tenure** took the last group up to 190 ms once more deltas were kept pending. A head now
  patches them in as it reads.
- **A silent leader's calls** each asked every replica, relay and the directory, a dozen times a second. Now the
  calls to one group share one search (`route/call.go`). This was read from the code and shown in a test,
  not measured under load.
- **Two survivors notice a silence up to a tick apart.** The first was turned down, and tried again 100 ms
  later. Now its pre-vote counts as a second opinion. The last group won 222 ms after the first node noticed, and
  now 70 ms (at 20,000/s). The 750 ms of silence were left alone: they are what keeps a lossy network quiet.
- **A request to a sleeping group** waited 100 ms for a replica of better rank, which was asleep.

## A disk that stalls

| With one write a second allowed | p99 in the first ten seconds | Refused | Most memory |
|---|---|---|---|
| Before | 334, 186, 823, ∞, ∞, ∞, ∞, 190, 207, 64 | 3,173 | 1,472 MB |
| After, with half the log limit | 124, 65, 39, 39, 89, 75, 65, 40, 40, 39 | none | 963 MB |

The guess was that the router shunned a node that could still forward. It was three other things.

1. **Raft repeats itself.** A new leader probes a follower with all its entries, again after each heartbeat's
   answer, until they are acknowledged. A stalled node answers heartbeats at once, and never acknowledges;
   and each read is a heartbeat. Now a repeated probe carries no entries, and a follower that is stalled is sent
   none at all while the group has a quorum without it.
2. **The stalled leader undid its own succession.** It answered each pre-vote with a heartbeat, and having
   nothing else to do, was quicker than the other follower's vote. One sleeping database took no write for 29 s.
   Now it gives way.
3. **Being deposed fails calls; handing over does not.** A leader commits through its followers, and needs its own
   disk for neither that nor a hand-over. So it gives its busy groups away after 700 ms, before its followers lose
   patience at 1 s.

## A disk that is slow

The benchmark's `slow-disk` never gave 200 ms syncs: five writes a second, shared with checkpoints, stall the log.
It stays, and `slow-sync` gives the real thing. That held for 36 s, until the slow node's 1 GiB log was full. It
then dropped what it was sent, its leaders sent it again, and p99 was over 200 ms or infinite for most of half a
minute. Now a full log says so in each frame, and is spared like a stalled one. With a log of half that size, full after
12 s, one second in 45 was over 150 ms. A leader whose own log stays full for 2 s hands over.

## False alarms

- **A loop that is short of CPU hears late of every sync.** At three times the highest rate a node fell to six
  rounds a second, took its disk for slow and gave everything away; 11 of those hand-overs timed out into
  elections. A sync now counts as slow only if it also outlasts three rounds. The same overload then had no election,
  though rounds had also been made cheaper in between.
- **The first rule for a hung sync made things worse.** The one disk under five nodes hiccuped for 750 ms, some
  nodes crossed the threshold and some did not, and 270 leaders moved to two nodes. No threshold mends that. Verdicts are
  now relative (`multiraft/health.go`): a successor must have completed a sync since the leader's began to hang, and a
  node whose own disk just hiccuped deposes nobody. The simulator showed that an idle follower cannot know, so it tries a sync when
  it hears of a peer's trouble. All five file systems frozen together for 0.75, 0.8, 1.1 and 2 s at 20,000/s: no
  peer was taken for down. After the 2 s, admission refused calls for about a second.
- **The counter.** Hand-overs were counted as elections. They are now counted apart.

## A cut link

Requests already went around one, and p99 held from the next second. But leaders stayed, with no replica to spare, and some
600 sleeping groups on each of the two nodes campaigned in vain for as long as it lasted. Now those sleep once the third
replica says that it hears the leader, and a busy group's leader asks that replica whether it reaches both, and
hands over (`multiraft/bridge.go`): 85 hand-overs, all but one in one second, and no election. The price is that three nodes then
lead most of what two did. Letting the cut-off follower's pre-vote trigger this was rejected, since it sleeps once no entries arrive.

## A cold start

Against the second after it, the first 0.7 s at 24,000/s cost each node about 75 ms more CPU: half of it keys, then
the collector, lookups and new connections. With even leaders nothing was refused at that rate, and the
first second's p99 was 141 ms. After a restart of all nodes by
SIGTERM, two of them led 130 to 140 busy databases each and the others 44 to 70, and at 24,000/s those two refused 7,500 calls in two
seconds. The balancer counts leaders while nothing is busy, and cannot know which will be. **That is not mended.** Of
three starts at 15,000/s within seconds of such a restart, one refused 2,278 calls in its first two seconds.

## With a month end's keys

Data in memory, after 8 million postings. Times are until the last busy database, and the last sleeping one that was
woken at the moment of the fault, took a write. Every audit passed, and no node passed 1,140 MB.

| Fault | Commit | Busy | Sleeping | p99 of the first five seconds |
|---|---|---|---|---|
| Kill | `64b36eb` | 194, 243, **565** | 206, 265, 338 | under 150, but ∞ in the third's first |
| Kill | with patient admission | 439, 332, **625** | 330, 255, 293 | 157 to 295 in the first, then under 90 |
| Kill | `9be1641` | 173, 231, 285 | 215, 195, 297 | at most 151 in the first, then under 120 |
| Pause | `64b36eb` | 1,354 | 1,338 | 1,253, 276, 63, 56, 56 |
| Cut off | `64b36eb` | 1,166 | 1,155 | ∞, 272, 76, 64, **165** |
| One link cut | `64b36eb` | 231 | 249 | 129, 82, 74, **216**, 77 |

- **The 565.** One survivor won 51 of the 93 groups and collected its garbage at the same time. Its lane was late for 400 ms, so
  admission refused 384 calls just as the burst was ending. New tenures now put shedding off, by 600 ms at most.
- **The 625.** A survivor that noticed first was turned down and waited one step, which is exactly when the other's turn
  came. After the tie both had voted for themselves, so both ranked first, and they tied again. It now retries at the next tick, and a
  vote counts for rank only in the first try.
- The 165 and the 216 were not looked into. The first fell in a second with 91 of the balancer's hand-overs.

With 1% of the peers' packets dropped for three minutes at 20,000/s there was no election. One link was twice taken for down
for under a second. That run had no added delay, so the bar's 20 ms round trip was not measured again.

## Later

- **Silence is 600 ms for a busy peer**, which now pings at every tick, so that the 150 ms allowed for a ping could go. Each 100 ms also
  queues 330 calls for the new leaders. A pause took 1,154 and 1,267 ms before, and 948 after; a cut-off 1,442 and 1,023, and 926.
- **Sleeping groups wait half a second** before they elect, so that the busy ones have the survivors' CPU. This was not measured alone.
- **The "second spike" of a cut-off** was not seen again once [the disk was shared better](sharing-the-disk.md). We never tied it to one cause.

## Elections that got in their own way

A kill soon after all nodes were restarted sometimes took 0.6 to 1.2 s. With three nodes, 1,000 databases and data in memory, two such kills
showed nothing unusual: no file was still blurred or behind, and the last busy group had won after 32 and 68 ms. But the simulator
showed two faults that need only slow syncs or slow frames, which a shared disk supplies.

- **A candidate threw its own election away.** Its next campaign was due 100 to 150 ms after the pre-vote, whatever had happened since,
  and two syncs and two round trips had to fit in that. A vote is now given 500 ms from when it is on disk. The first version
  waited that long even if the link had broken meanwhile, and two scenarios caught it.
- **Pre-votes that crossed were both granted**, and the vote was split. Now the replica with the higher id gives its own up.
  At first it did so only in its first two tries. A model of the election (`election.TestThreeReplicasElectALeader`) showed that on a slow network the
  two then split vote after vote: at 300 ms each way the slowest of 800 elections took 22 s, and at 150 ms 9 s. Yielding in three tries of four made
  that 3.6 s and 1.8 s. Always yielding made it 3.6 s and 1.3 s, but would let a rival that cannot win hold the group up.

On those three nodes with `--slow-sync 60ms`, at 3,000 writes/s, one kill each:

| | Busy groups | Their campaigns | Median won after | Last |
|---|---|---|---|---|
| Before | 100 | 543 | 906 ms | 1,280 ms or more |
| After | 41 | 80 | 322 ms | 506 ms |

The dead node led more groups in the first run, and neither was audited. The range fits the slow kills, but **we have not shown that this was their cause**.

The second run also showed one group campaigning 1,349 times in a second. With two nodes stalled, the leader's heartbeats ended each of the
third's campaigns and started the next. Campaigns are now at least 10 ms apart.

## Details that the manual leaves out

These hold for 0.2.0.

### Failures that need

| What happens | What the cluster does |
|---|---|
| A process dies | Its busy databases elect new leaders at once, and idle ones at their next call |
| A node goes silent | The same, after 750 ms. A busy one gets 200 ms, and up to a second where machines have stalled or are overloaded. Calls that were forwarded to it [go on at the next leader](../../docs/reference/guarantees.md#4-a-call-has-one-outcome) |
| A node stays dead | After `--dead-after` (10 minutes), its replicas are rebuilt on other nodes |
| One link is cut | Requests go through a third node. Busy databases pass to the replica that reaches both ends |
| One disk is slow, or hangs | The node hands its databases over, and only forwards calls (`flotilla_disk_slow`). If a read never returns, its call ends after some 15 s: restart the node |
| One busy node gets under half of its CPU | It hands its busy databases over, and fails `/readyz` (`flotilla_cpu_starved`). If other nodes are as short, nothing moves |
| Two of a database's three nodes are down | Its calls get `NOT_APPLIED` at once, and the other databases go on |
| All disks pause together | Nothing moves, and calls wait |
| No disk keeps up | Each database has a share of its writes refused with `NOT_APPLIED` (`flotilla_admitted_ratio`) |

To rehearse a slow disk, start a node with `--slow-while FILE`, and create that file. [The engine's page](../../internal/multiraft/README.md#thresholds) has the thresholds.
