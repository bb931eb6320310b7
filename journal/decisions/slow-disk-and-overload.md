# One slow disk, and three times the load

All runs had five secure reference nodes, 1,000 databases at a tenth of the size, and a log of 1,500 MiB. They are shorter and smaller than the bars ask for.

## A slow or stalled disk

On a shared machine, 12 s of a disk that takes five writes a second broke p99 throughout (196 ms in the worst 10 s), while a stalled disk held from the first second on. Writes were back within 0.11 s in both.
The guess was that a follower which answers late costs its leaders heartbeats and repeats, where a stalled one is left alone. So ad7693b had a busy cell do without its one slow disk.

Three alternating runs at 15,000 writes/s on a quiet 32-core machine, three clusters side by side. In the first pair the host took much of the CPU away, most of all from the first run.

| | As it was | Doing without it |
|---|---|---|
| Slow disk: p99 in the worst 10 s, ms | 614, 116, 118 | 189, 125, 177 |
| Holds from | never, 0 s, 0 s | 2 s, 0 s, 2 s |
| Stalled disk: p99 in the worst 10 s, ms | calls dropped, 109, 124 | 124, 125, 150 |
| Holds from | never, 0 s, 0 s | 0 s, 0 s, 0 s |

It gained nothing, and it leaves databases on two replicas, so 1bbd75b took it out. The median is 40 to 50 ms either way, which suggests that the tail comes from four nodes doing the work of five.
In three of the five runs that were not starved, the stalled disk's phase also had 150 to 706 refusals. Their causes were [found later](returning-under-load.md#a-slow-or-stalled-disk).

## Overload

84,000 writes/s were offered, and the generator dropped a part. No run had an election. For 25 s on the quiet machine, 26,000 to 28,800/s were acknowledged in four runs. The two starved runs fell to
4,100 and 6,700/s, with 10,000 files open on a node; that was before handshakes were paced. With that and the polled loop, one run of 100 s on the shared machine acknowledged 45,300/s, and held from 2 s after the end.

Two of those four runs took 9 and 12 s to be normal in every second. Each of the four had moved 49 to 82 leaders, and the long run 232. The balancer weighs the calls that a node runs, so the node
that refused most looked the idlest. A node that refuses calls is now given no leaders. That follows from the code, and its effect has not been measured.
