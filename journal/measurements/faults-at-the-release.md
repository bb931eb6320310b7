# Faults at month end, as released

**The question.** [At full size](bars-at-full-size.md), kills and pauses missed their bars, and [five slower machines](five-slower-machines.md) stayed overloaded after a kill. Why, and where does each bar stand?

**The answer.** At full size a takeover waits for the disk, because the page cache lacks the followers' largest hot files. **No spike was removed**, and no row was run as often as its bar asks.

**Method.** Five secure reference nodes at 15,000/s, with faults after three minutes of load. The nodes had CPUs of their own, on a machine whose others were overloaded.
Each row is one fault. Times are in ms, and "worst" is p99 of the worst 10 s that the bar covers.

    flotilla bench month-end --reference --secure --phases steady/3m,kill/10s,pause/10s,isolate/10s

Half size adds `--scale 0.5 --disk-size 7GiB --serve-flags "--log-limit 1850MiB"`.

| Fault | Bar | Size, commit | Measured, audited | |
|---|---|---|---|---|
| [Killed](../plots/release-kill.svg) | Writes in 400; worst 150; ready in 3,000 | Full, 9ad9ee84 | **526; 160**; 935 | Missed |
| [Paused](../plots/release-pause.svg) | Writes in 1,000; worst 150 | Full, 9ad9ee84 | 679; **239**. 426 refused | Missed |
| [Cut off](../plots/release-isolate.svg) | The same | Full, 9ad9ee84 | **2,373; 1,434** | Missed |
| [One cut link](../plots/release-cut.svg) | Worst 150 | Half, 8313de83 | 91 | Met once |
| [Slow disk](../plots/release-slow-disk.svg) | Worst 150 | Half, 8313de83 | 113 | Met once |
| [Stalled disk](../plots/release-stall-disk.svg) | Worst 150 | Half, 8313de83 | 68 | Met once |
| [Rolling restart](../plots/release-rolling.svg) | Worst 150; nothing refused or unknown | Half, ac3fab69 | **186**; none | Missed |
| [Returns empty](../plots/release-wipe.svg), beside tests | Worst 150; 50 MiB/s | Half, ac3fab69 | **Over 1% failed; 36** | Missed |
| [Power loss of all](../plots/release-power-all.svg), beside tests | A write in 6,000; worst 150 | Half, ac3fab69 | **11,095; over 1% failed** | Missed |
| [Empty page caches](../plots/release-begin.svg), beside tests | Nothing refused; worst 150 | Half, ac3fab69 | None, but 39,335 never sent; **1,802** | Missed |
| [A kill in the wide shape](../plots/release-wide.svg) | Worst 150 | Half, a tracing build | **The load broke down before the kill.** No audit | Missed |
| Away for longer than the log lasts; three times the highest rate | | | Not measured. [Earlier runs](../decisions/returning-under-load.md) | |

"Beside tests" means that the test suite ran on the nodes' own CPUs, from about the middle of the refill on. Those three rows show that the answers stayed right, and say little about speed.

At half size f3ade9e, audited but after only a minute of load, met 2 of 3 kills (writes in 308, 343, 652; worst 102, 77, 181), 2 of 3 pauses (684, 785, 1,041; 77, 114, 124), and its one cutting off (984; 117).

## The spikes

A throwaway build logged each node's rounds, turns, waits for the disk and collections every 50 ms, beside `perf`. These runs were not audited. At full size, two kills took 561 and 816, and a pause 864.

| When | Cause | How it showed |
|---|---|---|
| A kill's first 80 to 110 ms | Nobody knows until the dead process's sockets close | The time of each peer's verdict |
| From 200 to 800 ms after a kill, and likewise after a pause | **New leaders read from the disk.** The cache keeps the followers' smallest hot files, whether they are heirs or not | Each survivor waited 2,000 to 3,000 times a second, and read 70 to 110 MB/s. Of 1.3 to 1.5 GB of hot files, 0.8 to 1.1 were in the cache, where the node counts on 1.4. Many of the largest had under a fifth there |
| The same span | **A wait for the disk ends a turn**, whose millisecond is by the clock. So most calls get a turn and an entry to themselves | Turns with 15 to 50 calls queued ran one to four. Rounds fell from hundreds a second to 20 to 100 |
| 3 s after a pause | The verdict behind `/metrics` lists the databases one by one while leaders are missing, in shards of under 2,048 | Each node allocated 50 to 70 MB more in that second, and its profile had the survey's reports |
| A paused node's first 100 ms | Frames that waited out the pause say that it is not heard, so it takes every peer for down | All four verdicts, in the trace. Another pause refused 140 calls in that second |
| The second after a return | About 1,000 handshakes at the returned node | Its CPU was 80 to 100% busy, with no calls of its own |
| The 2,373 ms of the cutting off | **Not known.** That run had no trace, and three of its seconds missed before the fault | |

**A wrong guess.** We blamed `peers/patience.go` for the slow pauses. In both traced pauses the survivors' patience was the usual 400 ms, and they noticed within 410.
It can still add to a fault that follows a stall, which may be the last row.

## Overload that lasts

**After 30 s away, four nodes do the work of five for another 70 s.** So long an absence is mended by pages: 1,414 MiB in 69 s at full size, none of them in the first 15 s, while the node replayed its own log.
It is given no leaders until nearly all its replicas are level, so it stood at 50 to 65% of its CPU beside others at 85 to 90%. The five machines showed the same figures, and were beyond their capacity before the kill.
That fits their overload, but we did not reproduce it: at half size, with 2,400 MiB and 22,000/s, the worst 10 s were 502 ms.

**The wide shape does not recover**, and needs no fault. On one node the deltas grew to 940 MB, near their limit. The heap's goal was then 250 to 300 MB, with 230 to 280 live.
It collected 1.5 to 3 times a second, a round took up to a second, and its checkpoints freed nothing. The cluster acknowledged 4,000 to 9,000 a second until we stopped it, minutes later.

## A node that returns empty

Two traced runs at half size copied 44 MiB/s (worst 238), and 31 with 2,400 MiB of memory (worst 201). In the first, most of the 24 recoveries were waiting for the node's own disk, and seldom for the pace or a supplier.
It pulled 50 to 70 MiB/s in the middle. The first 4 s and the last 20, when few files were left, made the rest of the gap.

## Written, and not released

| Change | Why not |
|---|---|
| Heirs' hot files leave the cache last, and other followers' from five eighths of it on | Not measured. It is the first to try |
| Waits for the disk do not count towards a turn's millisecond, up to 25 ms | Not measured |
| For 400 ms after its own pause, a node ignores that peers do not hear it | Seed 85 of `sim.TestStopThatIsCleanHasEveryWrite` then failed, and we did not trace it |

Without that change, seed 1711 of 2,000 fails the same way. There the file lacks only writes that were acknowledged well after its node's signal, so that test asks more than exit code 0 promises.
