# Performance, up to 38b6ab0

The runs that the manual and the README used to list. [docs/performance.md](../../docs/performance.md) has the current figures.

## At 38b6ab0

Three short runs of each build, side by side, on [reference nodes](../../docs/internals/benchmark.md#reference-nodes), secure, at half size. Every audit passed. Times are in ms.

| | Aim | d1d15c9 | 38b6ab0 |
|---|---|---|---|
| 15,000/s for 40 s: p50 | 20 | 34, 24, 26 | 22, 17, 18 |
| p99 | 50 | 133, 68, 82 | 76, 52, 53 |
| 30,000/s for 25 s: acknowledged a second | All | 25,810; 24,764; 24,050 | 29,665; 29,980; 29,812 |
| p99 | 150 | Over 1% refused | **885, 160, 188** |
| A node killed: writes again | 400 | 1,757, 517, 526 | 418, 440, 376 |
| Worst 10 s, through its return | 150 | Over 1% refused, 383, 557 | **186, 201**, 136 |
| Ready | 3,000 | 3,663, 2,865, 2,594 | 794, 700, 477 |
| A node paused: writes again | 1,000 | Not run | 939, 801, 853 |
| Memory, MB | 1,500 | 1,392 to 1,512 | 1,474 to 1,487 |

[The journal](twice-the-rush.md) has the method and its limits. In one unaudited run at full size, 25,000/s missed, and took up to 80% of the disk's bytes.
The rest of this page is of earlier code, whose long runs have not been repeated.

## On a cloud's default volume

[Reference nodes](../../docs/internals/benchmark.md) have one CPU, 3 GB, and a modelled disk of 3,000 operations and 125 MiB a second. Five of them held month end at full size
in two runs of three, on a quarter of that disk. **On five separate, slower machines they did not: the CPU ran out.** Every audit passed.

![Twenty minutes at 15,000 writes/s on reference nodes](../plots/reference.svg)

| | Bar | Measured | |
|---|---|---|---|
| 15,000/s for 20 minutes, three commits | p99 under 100 ms, and 150 in every 10 s | p99 57, 53 and **151**; worst 10 s 94, 117 and **293**. The third, of the latest commit, refused 0.02%, on a far busier machine. No election | met in 2 of 3 |
| The disk then | Under half of each limit | At most 24% of the operations and 30% of the bytes | met |
| Memory then | 1.5 GB; 32 MB dirty | 1.2 to 1.4 GB; 3 MB | met |
| Reads of 2.5 ms and writes of 3.5, for 3 minutes ¹ | p99 under 150 | 109; worst 10 s 140 | met |
| From an empty page cache | None refused; holds from 15 s | Holds from 10 to 11 s. The nodes refuse none, but the generator drops 7,000 to 8,000 for want of connections. On the busier machine: 18 s, and 13,476 refused | partly |
| Busy firms of twice the size, for 6 minutes ¹ | Holds | p99 116; worst 10 s 815, at the cold start | partly |
| An ordinary day, 1,000/s ¹ | Under a quarter of the operations, apart from the log | 25% on the worst node | borderline |
| A restart | Ready within 10 s | 7.9 to 9.4 s after a kill; 10.05 s on separate machines; 13.8 s after a power loss | partly |
| A node killed | Writes again within 500 ms | 381 and 555 ms after three minutes of load, and 1,328 on the slower disk ¹; 1,348 and 3,041 after twenty | **missed** |
| 25,000/s for 10 minutes ¹ | p99 under 150 | 5% refused, at 97% CPU | **missed** |
| A disk of 500 operations and 20 MiB a second ¹ | Steady, with quick refusals | Swings between 2,000 and 14,700/s; 442 elections; 2.1 GB | **missed** |
| In memory, against f167726 | At most a tenth worse | At 25,000/s a write takes 20% more CPU; failover takes 26% longer, and rebuilding 32% | **missed** |
| Five separate machines with the same limits | As the first row | p99 348 and 234, with up to 0.6% refused; failover 3.6 s | **missed** |

¹ One run of 656c411, on a slower machine than the rest.

PostgreSQL has not been run on these disks. [journal/decisions/hot-file.md](../decisions/hot-file.md) and [journal/decisions/disk-budget.md](../decisions/disk-budget.md) have the other runs, and
[journal/decisions/rounds.md](../decisions/rounds.md) and [journal/decisions/long-reads.md](../decisions/long-reads.md) those of other shapes of load.

## On fast disks, with the first version

The rest of this page was measured before the store and the pace of rounds were changed.

**Five one-CPU nodes held 15,000 writes/s for ten minutes**, at full size: on five separate machines p99 was 71 to 83 ms, and 104 to 129 on
slower ones. Single 10 s windows broke 150 ms, and around a fault they still do. The highest rate depends on what else the host is doing: from
22,500/s on a slow day to 35,000/s on a fast one, for a minute. At half size it was at least 1.7 times that of hand-sharded PostgreSQL on the same CPUs.
No audit found a wrong answer.

## Conditions

The workload and rules are in [benchmark.md](../../docs/internals/benchmark.md): 6,000 databases, 400 busy, 8.25 GB of
rows, quiet ones shrunk, each request to a random node. There were three kinds of machine, all virtual.

| | |
|---|---|
| **Xeon** | 32 cores, beside compilers and other clusters (load 20 to 50). The default below |
| **EPYC** | 32 cores, a fresh one for each series, running nothing else. Its speed varied by a fifth |
| **Separate** | Five of two cores, each node pinned to one: [journal/measurements/separate-machines.md](separate-machines.md) |

- On the first two, **all five nodes share one ext4 disk**, and write about 400 MB/s to it at 15,000 writes/s.
- Latencies are in ms. `∞` means that more than 1% of requests were refused or failed. "Worst" is the p99 of the worst 10 s.
- Every run is given, and its audit passed unless it says otherwise. Some phases are shorter than the rules ask.
- The last change to the server is `ab5452b`. Its Xeon runs had the machine to themselves, on a day when the host was fast.
  A figure without a commit is of `aa676e7` or `ec54c3a`, when a write cost about a seventh more. Older ones are in this file at `afaed21` and `7e4d46f`.

## The bars for speed

| Bar | Measured | |
|---|---|---|
| 15,000/s for 10 minutes, p99 under 150, aiming at 50 | Two on end (`12e1b70`): p50 34, 39; p99 85, 90; worst 578, 457; 30 and 0 refused of 9 million | met, but not the aim |
| The same on separate machines | `ab5452b`: p99 71, 75, 83; worst 169, 104, 178; none refused. `aa1fadb`, on slower ones: 129, 104, 109; worst 453, 253, 234 | met |
| The same at 2.7 times the size, twice their memory | 9.9% refused, and the audit did not finish; not run again | **missed** |
| Memory and log level off | 1.03 and 1.05 GB; 1.7 GB. A key stores 69 bytes | met |
| With security, 60 s | `6b65e2b`: 146, 78, 87. Earlier 87, 97, 101 | met |
| With 2 ms syncs, 60 s | `6b65e2b`, secure: 77. Earlier 90, 96, 93 | met |
| With 3 GB per node, 60 s | `6b65e2b`, secure: 86. Earlier ∞ (1.2% refused; just restarted, with an empty page cache), 105, 118 (just imported) | met in 3 of 4 |
| Highest rate at least 25,000/s, aiming at 40,000 | `ab5452b`, one run: 35,000/s for 60 s (p99 137, worst 198, 0.09% refused); 37,500/s gave 334. Ten minutes at 25,000/s, after 9 million more postings, gave **164** (0.04% refused, no election). Earlier commits missed 25,000/s on crowded or slow hosts | met for a minute, **not for ten** |
| 1.5 times PostgreSQL | `ab5452b`, at half size: 30,000, 35,000, 35,000/s against 15,000, 10,000, 12,500/s | met |
| At most 300 syncs/s per node | 151, 134 | met |
| Idle node, 3,600 replicas: 1% CPU, 150 MB | 0.5, 0.6, 0.4% and 90, 95, 54 MB. In the 10 s after an overload: 18%, 278 MB | met once settled |
| 100,000 idle databases: 2% CPU, 600 MB, 4,096 files | In memory: 0.5, 0.7, 0.5%; 230, 230, 251 MB; 75 files. For 20 s after the import: 2.3 to 3.8% | met once settled |
| One client: p50 under 3 | 1.1, 1.3, 0.9, 0.8 | met |
| First write to a sleeping database: p99 under 50 | 4.5, 5.8, 3.7, 15 | met |
| One database alone at 5,000/s | p99 66, 23, 24, 23 (8 s) | met |
| 1.5 times the highest rate ²: 75% acknowledged, refusals within 100 | 33,226, 35,019, 35,856 a second; refusals' p99 78, 80, 75 | met |
| 3 times ²: 1.5 GB, no elections | `ab5452b`: 1.29, 1.22, 1.20 GB; no election. At a tenth of the size beside other work, one run of three had 8 | met in 5 of 6 |
| 3 times: normal within 2 s | `ab5452b`: every second was under 150 from 11, 2 and 8 s on | **missed** in 2 of 3 |

² Taking 28,000/s for the highest rate: 42,000/s and 84,000/s were offered for 8 s. That was more than held for the earlier commit, and less than for `ab5452b`.

![Twenty minutes at 15,000 writes/s](../plots/month-end-earlier.svg)

The spikes coincide with drops in the rate of the log's syncs, as when the shared disk stalls.
What [the work on the tail](../decisions/tail-latency.md) gained, in alternating runs of 45 s on EPYC:

| p99 | 15,000/s | µs of CPU per write | 25,000/s | µs of CPU per write |
|---|---|---|---|---|
| Before, `4f32309` | 224, 117, 121 | 250, 230, 227 | ∞, 229, 317 | 172, 172, 170 |
| After, `114397a` | 127, 71, 80 | 228, 217, 220 | 252, 113, ∞ | 177, 158, 173 |

[Recycling buffers](../decisions/collector.md) then made collections less than half as frequent. At 28,000/s and a tenth of the size, p99 went from
132, 148, 132 to 102, 97, 95. At 15,000/s on separate machines it made no clear difference.

## Against PostgreSQL and the baseline

![p99 against offered rate](../plots/latency.svg)

Flotilla at `ab5452b`, PostgreSQL 15.18 and the tag `baseline` ran in turn, three times, on the Xeon with nothing else running. All ran at
`--scale 0.5`, since PostgreSQL does not fit the disk otherwise. Rates descended in steps of 2,500 until one held for 60 s.

| | Highest that held | p50 | p99 | Worst | µs of CPU per write | p99 one step up |
|---|---|---|---|---|---|---|
| Flotilla | 30,000, 35,000, 35,000 | 53, 46, 44 | 129, 97, 82 | 180, 128, 96 | 138, 108, 106 | 174, not tried, not tried |
| PostgreSQL | 15,000 ¹, 10,000, 12,500 | 5.8, 5.7, 4.9 | 46, 71, 49 | 56, 123, 156 | 299, 425, 344 | not tried, 840, 733 |
| `baseline` | 12,500, 10,000, 10,000 | 28, 26, 26 | 132, 106, 101 | 151, 124, 145 | 308, 369, 372 | not tried, 156, ∞ |

¹ For 40 s. That round's descent began at 12,500/s, which was too low; the other two began at 20,000/s.

- The rounds say 2, 3.5 and 2.8 times. **1.7 is the safe claim**: our worst against 17,500/s, which PostgreSQL missed both times that it was tried.
  Its lower steps each came 3 s after an overload. It had huge pages, and no checkpoint or autovacuum during a run.
- **PostgreSQL answers sooner at the rates that it holds**: p50 6 against our 26 to 32 at 15,000/s. We wait, to share work.
- Flotilla refused 0.13%, 0.01% and none of the writes at those rates. Each counts as an infinite latency.
- **The host matters more than the last changes to the code.** On slower EPYC machines, `6b65e2b` held 22,500/s twice, against PostgreSQL's 10,000 and
  the baseline's 5,000 and 7,500. `11b1953` held 27,500/s three times, against 10,000 and 7,500. This file at `7e4d46f` has those rounds.

## One tenant against the others

At 10,000/s, for 6 to 20 s each. The bar is 150 in the others' worst 10 s, from when the neighbour begins.

One run near `79922cd` held for each of these, at 51 to 104, and a VACUUM took a node to 1.41 GB. A second VACUUM was refused, since the flood
had taken its database past 256 MiB. The table is older.

| Neighbour | Worst | | Notes |
|---|---|---|---|
| Floods its queue | 136, 99, 127 | met | a third to a half of its own postings, and none of the others', were refused |
| Reports, of 5 to 7 s | 75, 71, 77 | met | its own postings: p99 80 to 82 |
| 50 MB transactions | 80, 76, **242** | met in 2 of 3 | |
| Index builds | 77, 79, 82 | met | 315 in the seconds before the first began |
| VACUUM of 200 MB | 79, 83, 93 | met | a node reached 1.9 to 2.2 GB, [since mended](../decisions/vacuum.md) |
| Import | 87, 84, 84 | met | 162 in the seconds before the first began |
| Export | 86, 87, 87 | met | |
| A transaction left open | 45, **254**, 55 | met in 2 of 3 | |
| A thousand wake | 109, 59, 52 | met | their first writes: p99 100, 125, 84 |

We did not find the cause of the four high figures. Two came with no neighbour at work, so it may be the shared disk.

## The bars for faults

At 15,000/s and full size, one fault after another. Kills lasted 30 s, and the others 15 to 30; the disk was emptied after 5 s. Times
are until the last busy database that the node led took a write, and can be 100 ms too high. Every audit passed.

**Writes nearly always resume in time, but p99 does not reliably hold.** These are of `ab5452b`: one run on the quiet Xeon, and three on
[separate machines](separate-machines.md).

| Bar | Xeon | Separate | |
|---|---|---|---|
| Killed: writes within 500 ms | 204, 485 | 279, 277, 209 | met |
| The same, after all nodes were restarted | 268 | 330, 478, 200, 351, 211, **532**, 334 | met in 7 of 8 |
| Silent: writes within 1.5 s | 936, 839 | 869 to 1,058 eight times, and **1,729** | met in 10 of 11 |
| p99 holds while a node is away and returns | 3 of 4; the other's worst was **205** | 14 of 19; the others' worst was **154 to 283** | **met in 17 of 23** |
| Returns: ready in 5 s; level in 60 s | 1.2; 25 s at most | 4.2; 24 s at most | met |
| All killed: a write within 10 s; p99 back within 30 s | 3.7; 7 s | | met |
| Rolling restart: no unknown outcome; worst | none; **606**, 105 and less for the other four nodes. 719 elections | | **missed** |
| Returns empty: worst; level | **901**; 145 s. Ready after 6.4 s, and leaders not even within 60 s | | **missed** |
| 1.5 GB; the log's limit of 4 GiB | 1.17 GB; 3.5 GB | 1.09 GB; 2.8 GB | met |

The next table has more kinds of fault, and is older. The EPYC runs are of `aa1fadb`; during the second the host withheld 861 s of
CPU, against under 5 s in the others. The Xeon runs are of `aa1fadb` and `c1de556`, beside two other clusters at full load.

| Bar | EPYC | Xeon | |
|---|---|---|---|
| Killed: writes within 500 ms | 223, 219, 272 | 199, 300 | met |
| The same, after all nodes were restarted | **682**, 294, 247 | **562**, **1,176** ³ | **not reliably** |
| Killed: a sleeping database within 500 ms | 213 to 381 | 241, 306; late **740**, 386 | met in 9 of 10 |
| Killed: worst while away | 94, 82, **153** ⁴ | 73, **199** | met in 4 of 5 |
| Returns: ready in 5 s; level in 60 s; leaders even | 1.3; 28; 29 s at most | 1.4; 27; 31 s at most | met |
| Returns: worst | **158, 399, 183** | 112, **182** | **missed** |
| Paused: writes within 1.5 s | 892, 926, 1,011 | 866, 997 | met |
| Cut off: the same | 979, 1,132, 851 | 825, 891 | met |
| Paused; cut off: p99 holds in every 10 s from 3 s on | 3 of 3; 2 of 3 | 1 of 2; 2 of 2 | met in 8 of 10 |
| Disk stalls: writes within 1.5 s; worst | 156, 157, 114; **153** ⁴, **285**, 126 | 57, 86; 142, 111 | met in 4 of 5 |
| One link cut: worst; no election | 121, **∞**, **160** ⁴ | 102, 147 | met in 4 of 5 |
| Syncs take 200 ms: worst; no election | **165, 166**, 115 | 125, 95 | met in 3 of 5 |
| After those five faults end: worst | over 150 in 8 of 15 | in 2 of 10 | **not reliably** |
| All killed: a write within 10 s; p99 back within 30 s | 3.8, 3.8, 4.3; 4, 13, 6 s | 4.3, 5.1; 6, 6 s | met |
| Rolling restart: no unknown outcome | none | none | met |
| Rolling restart: worst | 146, **∞, 274**; a stop takes 5 to 22 s | **557**, 120 ⁵ | **missed** in 3 of 5 |
| Returns empty: worst; level | **191, 358, 1,073**; 129 to 176 s | **∞, 224**; 177, 185 s | **missed** |
| Rebuilding on a quiet cluster at 100 MB/s | | 255 (`6b65e2b`, secure) | met |
| 1.5 GB; the log's limit of 4 GiB; open files | 1.19 GB; 3.6 GB; 3,542 | 1.27 GB; 3.5 GB; 3,534 | met |

³ A compiler was running on the nodes' CPUs at about that time. ⁴ Only in windows that begin in the first two seconds, which the bar allows.
⁵ Only this run has the pauses that a stopping node now makes while it deletes its log.

**Why p99 is missed.** We have the cause second by second only for the Xeon and the separate machines.

- The one disk under all five nodes stops for 130 to 530 ms every minute or few, and one such stop breaks a window.
  Emptying a node deletes 7 GB on that same disk. [What we did to it ourselves](../decisions/sharing-the-disk.md) is mended.
- Four nodes that do the work of five, and supply the fifth, are 75 to 90% busy. A [garbage collection](../decisions/tail-latency.md) then costs
  hundreds of slow calls, and when the host slows a core there is nothing to spare.

On a quieter Xeon, single runs of earlier commits held throughout a kill and return (141, 103), a rolling restart (130) and an empty disk (139).
Three others had 152, 162 and 201 after a pause or a slow disk, each with one stop of the disk in it.

**No false alarms.** There was no election in ten minutes at 25,000/s (`399be43`), which was just more than held. There was none in ten minutes with 20 ms round trips and 1% loss, at 10,000/s.
Ten minutes at 30,000/s, beside other work, were more than the nodes could do: 5% were refused, the logs filled, and there were **72 elections**.

**On slower separate machines**, at `aa1fadb`, p99 held throughout in only 2 of 12 faults. That is not known to be mended.
Nothing was lost in 48 power losses there, nor in 24 at `ab5452b`. [The journal](separate-machines.md) has every run.

These plots are of `ab5452b` on the Xeon, as are [paused](../plots/faults/pause.svg), [cut off](../plots/faults/isolate.svg),
[an empty disk](../plots/faults/wipe.svg) and [all killed](../plots/faults/kill-all.svg). [One link cut](../plots/faults/cut.svg),
[slow syncs](../plots/faults/slow-sync.svg) and [a stalled disk](../plots/faults/stall-disk.svg) are older.
There is also [a kill on separate machines](../plots/separate.svg).

![p99 and rate around a kill](../plots/faults/kill.svg)
![p99 and rate in a rolling restart](../plots/faults/rolling.svg)

## Growing and migrating

One run each.

| Bar | Measured | |
|---|---|---|
| 5 → 6 → 5 nodes at 15,000/s, p99 under 150 throughout | Full size, `ec7b4b1`: worst 93 joining, 97 draining, 73 removing; nothing refused | met |
| Replicas end within 10% of even | 9.8% after 105 s; 0.1% after a drain of 135 s | met |
| A column added to 6,000 databases at 10,000/s, p99 under 150 | Half size, in memory: worst 50 | met |
| 25 pinned nodes: 85% of the rate per node of five | 4,000 against 5,000 (below) | **missed** |
| 100 machines: 80% | 2,000 against 2,500 (`21ca2d3`), in steps of 500. With one core each, 280 against 400 | **only just** |
| 1,000 machines | Not to be had. A run on 300 met no bar, and its audit was incomplete | **not run** |

The 25 nodes had 30,000 databases at `--scale 0.01`, in memory, with requests sent to any node of the cell, for 10 s a step.
They shared the machine with other work, and left the generator seven CPUs. At 125,000/s it sent 1% of its requests
125 ms late or more, so that step may measure the generator.

| Writes/s a node | 2,000 | 3,000 | 4,000 | 5,000 | 6,000 |
|---|---|---|---|---|---|
| Five nodes: p99; µs per write | 58; 266 | 81; 210 | 116; 167 | 120; 144 | 489; 130 |
| 25 nodes | 49; 253 | 79; 209 | 114; 171 | 178; 152 | 1,753; 159 |

![Rate and idle cost against cluster size](../plots/scale.svg)

## Where the microseconds go

A write costs 175 to 230 µs of CPU, over all five nodes, at 15,000/s, depending on what else the host is doing. At 35,000/s, when
turns and rounds are fuller, it cost 125. Before [the last 12% were taken off](../decisions/cold-memory.md), the shares at 28,000/s were:

| SQL on the leader | Files | HTTP | Raft and the log | Peer links | Go's runtime |
|---|---|---|---|---|---|
| 45% | 18% | 11% | 11% | 8% | 7% |

The goal of 40,000/s would need 110 µs. No function has more than 6%. [journal/decisions/speed.md](../decisions/speed.md) and
[journal/decisions/tail-latency.md](../decisions/tail-latency.md) have the profiles, and everything that was tried.

## Repeating it

    make build BINARY=flotilla
    bench="./flotilla bench month-end --dir /var/tmp --out result"
    $bench --phases idle/15s,idle/15s,first-write/6s,single/2s,keys/5s,alone/8s,steady/10m,steady/10m
    $bench --keep --phases steady@25000,steady@28000,overload@28000/8s,stampede@28000/8s
    $bench --keep --secure
    $bench --keep --slow-sync 2ms
    $bench --keep --memory 3GiB          # as root
    $bench --keep --phases neighbours       # or: grow, migrate, rebuild
    $bench --phases kill,pause/20s,isolate/20s,cut/20s,slow-sync/20s,stall-disk/20s,rolling,kill-all,wipe/5s
    $bench --binary OTHER-BUILD --rate 10000,12500,15000

    half="--dir /var/tmp --scale 0.5"       # with vm.nr_hugepages=17000
    go run ./tools/postgres-bench $half --out postgres \
        --phases steady@15000/40s,steady@5000/3s,descend/60s --rate 20000,17500,15000,12500,10000
    ./flotilla bench month-end $half --out flotilla \
        --phases steady@10000/6s,steady@15000/8s,descend/60s --rate 35000,32500,30000,27500,25000
    ./flotilla bench curve postgres.json flotilla.json > latency.svg

`scripts/digest.py result.json` prints a report in a few lines.

## The README's summary then

The job: 6,000 databases, 400 of them busy (8 GB), on five nodes of one CPU each. The aim is 15,000 small
double-entry transactions a second with p99 under 150 ms. **On modelled cloud volumes it held that for twenty minutes in two runs of three, on a quarter of the disk. On five rented machines with the same limits
it ran out of CPU, and missed. When a node fails or returns, p99 does not always hold.** The audits of the runs in this table passed.

| | Result |
|---|---|
| **Now**, on modelled cloud volumes, secure, at half size: 15,000/s for 40 s | p50 22, 17 and 18 ms; p99 76, 52 and 53 |
| There, 30,000/s for 25 to 45 s | held in two runs of six: p99 119 to 885 ms |
| There, a node killed at 15,000/s | its busy databases write again after 0.38 to 0.64 s; once started, it is ready within 1 s |
| There, a node paused | they write again after 0.80 to 0.94 s |
| **Earlier**: 15,000/s for twenty minutes, with 3 GB and a cloud's default volume | p99 57, 53 and, on a far busier machine, 151 ms; in the worst 10 s, 94, 117 and 293 |
| The same on five separate machines | p99 348 and 234 ms, with up to 0.6% refused |
| 15,000/s for ten minutes, on five separate machines with fast disks | p99 71, 75 and 83 ms; in the worst 10 s, 169, 104 and 178 |
| The same on slower ones † | p99 129, 104 and 109 ms; in the worst 10 s, 453, 253 and 234 |
| The same on one machine † | p99 85 and 90 ms; in the worst 10 s, 578 and 457 |
| For a minute, with security on; and with 2 ms syncs; or with 3 GB a node † | p99 146, 78, 87 ms; 77 ms; 86 ms |
| Higher rates, on one quiet machine, once each | 35,000/s held for a minute, and 37,500/s did not. Ten minutes at 25,000/s missed, with p99 164 ms |
| Highest rate that held for a minute, at half size, in three alternating rounds | **30,000, 35,000 and 35,000/s**; hand-sharded PostgreSQL 15,000 (for 40 s), 10,000 and 12,500/s; the tag `baseline` (`b1bc904`) 12,500, 10,000 and 10,000/s |
| The same on a slower host, in two † | 22,500/s; PostgreSQL 10,000/s; `baseline` 5,000 and 7,500/s |
| Median latency at 15,000/s | 26 to 35 ms; PostgreSQL 6 ms when it keeps up |
| A node added and drained at 15,000/s † | p99 under 100 ms throughout |
| An idle node with 3,600 replicas † | 0.4 to 0.9% CPU, 54 to 95 MB |
| One client on a quiet cluster † | p50 0.8 to 1.3 ms |

The first four rows are [short runs of the present code](twice-the-rush.md). The next two are from before d1d15c9, and have not been repeated. The others are of the first version: `ab5452b`, or with † an earlier commit. All ran on virtual machines whose speed varied by a fifth or more,
and the latest drew fast ones. Not every descent began high enough to find its system's limit.

## Beside others

From their documentation; we measured none of them.

| | Flotilla | Turso Cloud | Cloudflare D1 | rqlite | dqlite |
|---|---|---|---|---|---|
| Self-hosted | Yes | No | No | Yes | As a library |
| Databases | Many, a Raft group each | Very many | 50,000 by default | One | Several, in one group |
| Acknowledged when | On a majority's disks | In object storage | On 3 of 5 followers | On a majority's disks | On a majority's disks |
| Interactive transactions | Yes | Yes, for 5 s | No | Undefined | Yes |
| Point-in-time restore | Yes | Yes | Yes | Scheduled snapshots | Not that we found |
| Reads away from the leader | Long ones | Yes | Yes | Yes | No |
| Years in production | **None** | Yes | Yes | Yes | Yes |
