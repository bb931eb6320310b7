# The first second of a fault

**The problem.** At month end a kill stopped its databases for 340 to 480 ms and a pause for 780. Two faults were cliffs: a node with a fifth of its CPU, and databases without a majority.

**How it was looked at.** A throwaway build logged each round, each slow turn, and when each busy group campaigned, won, got its proposer and committed, beside `perf`.
Unless a figure says otherwise: five secure reference nodes with 2 GiB, 2,000 databases at a quarter of the size, 15,000 writes/s, faults 20 s apart, audited.
The machine's other CPUs were full, and the generator had three. **Each figure is one sample.** A *miss* is a write that failed or took 150 ms; ten seconds allow 1,500.

## Where the time goes

Milliseconds after the fault, for the median and the last of the 77 to 100 busy databases. The later build also has heirs that hold their pages, cheaper entries and a gentler collector.

| | Noticed | Won | Had its proposer | First write proposed | Benchmark's figure | Misses in 1.5 s |
|---|---|---|---|---|---|---|
| Kill, bbdd1d78 | 42 | 96; 104 | 125; 145 | 150; 223 | 343, and a later one 477 | 440; 1,478 |
| Kill, with the rules below | 26 | 55; 58 | 75; 179 | 115; 205 | 264, and in another run 185 and 259 | 67; 23; 36 |
| Pause, bbdd1d78 | 404 | 454; 462 | 481; 520 | 520; 626 | 783 | 1,623 |
| Pause, with them | 204 | 244; 255 | 264; 283 | 286; 343 | 414 | 542 |
| Cut off, with them | 211 | 250; 257 | 267; 292 | 292; 380 | 425 | 513 |

A proposer waits for a call, and the benchmark's own begin only once the process is gone. Four kills in a row, from 30 s after the start on, took 298, 347, 365 and 520 ms:
first turns took 1 to 8 ms of CPU, and up to 660 waits for the disk in all, probably since heirs had no hot file yet or had just restarted. p99 held through all four.

The limit is the time to notice, and then six syncs and about sixteen hops: four syncs for the election, since the request and the vote each wait for keepers, and two for the term's first entry.
The first write takes two more. With syncs of 1.3 ms and rounds of 2, that is about 50 ms on top of noticing.

## Noticing a death

Peers heard of a SIGKILL after 41 to 76 ms. The guess was the release of the process's memory. It was its descriptors: Linux closes the highest first, and links are older than thousands of clients' sockets.
A C program with 2,000 sockets showed its lowest one closed after 28 ms, and after 0.5 to 4 once that had a second descriptor above the rest. So each link has one now (`transport/firstclosed.go`), and kills were noticed after 13 to 31 ms.

## Noticing silence

| Rule | Why |
|---|---|
| A busy peer gets twice the longest silence of the last two to four minutes, within 200 and 500 ms | No one figure suits a quiet machine and a rented one. It is 400 for the first 15 s, which is all that most tests see |
| Silence is looked for in every round | A tick was up to 50 ms late, and the two survivors disagreed by as much |
| A timer repeats the last frame's header during a long round, for 750 ms at most | Any frame may arrive twice, so no format changed. A node whose rounds have stopped is still left |
| A node whose own rounds are long waits for forty of them, up to 1 s | See [overload](#overload) |
| A link that is made anew ends the 100 ms for which frames are doubted after a break | A resumed node finds all its links broken, and was down a second time for that long |
| A busy node that has stood still fails `/readyz` for a second | Its first 200 ms cost 300 to 500 misses, of calls that a load balancer sent it at once. Two later returns cost none and 235 |

The timer needs one of Go's processors, and so does not outlast every stall. A thread outside the runtime would, but it cannot write to a TLS stream. It was not built.

## A starved node

Four busy processes on a node's CPU cost 17,500 misses in 9 s, and it kept its leaders throughout. Now the host compares the time for which its rounds wanted to run with the CPU that the process got.
That needs no `/proc`, and sees a hypervisor or a quota as well. An overloaded node gets all of its CPU, so it is never taken for starved. On a crowded machine all are held up, each says so, and none moves.

After 400 ms of that it hands its busy databases to their heirs, and fails `/readyz`: a fifth of a CPU cannot forward a fifth of the calls either. One run then had 3,000 misses in the first second and none afterwards. Another had 6,700 in three seconds, and held from 2 s on.

## No majority

A call waited 2 s at the last replica for an election that could not be held, and such calls took all of the clients' connections. Now the replica refuses once the missing nodes have been away for 150 ms,
unless one has just been heard starting. A node's calls to that database share the refusal while it sees most of the replicas' nodes down, and one in each 750 ms looks again.

Two waits showed only under load. A leader with an entry that it could not commit kept new calls for 2 s, once its proposer had ended. And when both nodes came back, the later one won its databases again,
having the longest logs, and kept calls for 3 s while it replayed. It now hands over to the warm follower.

With two of five killed, 99.7% of the reads that had a majority were served within 150 ms, and p99 of the refusals was 154 ms. The slow ones are the first for each database at each node.
After the return, the last of them wrote again after 1.9 s, against 3.9.

## Opening databases

In the wide shape (6,000 busy, a quarter of the size, 2,600 MiB) each survivor inherits 300 databases. A first turn costs 1.3 ms against 0.12, half of it SQLite reading the schema and compiling.
In one line with the others they made every call late. The clients opened connections, handshakes took a sixth of the CPU, and their garbage brought a collection on.

| The first kill of a run | Last database wrote | Misses in 1.5 s | Of those, other databases' | Failed |
|---|---|---|---|---|
| One line | 4,292 ms | 20,756 | 16,218 | 6,314 |
| First turns get what others leave, and handshakes less of a node with many connections | 2,062 ms | 9,676 | 5,196 | 730 |

The second build also has a quarter of an hour of other changes. The two rules were not timed apart: the run's later kills met leaders that were far from even, with either setting. **The bar, holding from 2 s on, is missed.** Elections and first turns are about 550 ms of CPU, and four nodes have a quarter to spare.
The collection that follows takes 0.5 to 0.8 s on one processor, and the third second, in which it fell, had 6,600 misses.

Three more changes follow from the code and from the logs of five rented machines, where a cold node's postings took seconds and reads of one row were refused as long ones. None was measured.

- A read that had waited 20 ms, or used 0.6 ms, ran again on a snapshot. Its first twelve pages no longer count.
- A turn that had used 5 ms was left a tenth of the CPU. Each of its first 48 waits for the disk now adds 0.5 ms to that.
- A database's files and first page were read without the scheduler's knowledge, so each cold one held up the only worker.

## Overload

At twice the highest rate, on three nodes, one stood still for 290 ms. Forty reads had each begun to plan a snapshot, during a collection on one processor. The other two, overloaded themselves, took its 76 leaders,
and one of them was still behind 30 s after the overload. Why those reads went to snapshots was not found: a read that has waited 20 ms for the disk or the CPU is taken for a long one, which fits.

With patience that grows with a node's own rounds, five nodes that were offered 50,000/s for 15 s acknowledged 34,000/s, had no election, and held 22,000/s from the second second after it.
Offered 55,000/s for 30 s, a later build acknowledged 31,000/s, again with no election. At 24,000/s it then held for seven seconds, and had 23,600 misses in the next five. **That misses the bar**, and the cause was not traced.

**What stands in the way.** A refusal costs about 35 µs of sockets, TLS and forwarding. In the run on three nodes those took 44% of the CPU, and what was acknowledged fell from about 16,500/s to 9,200.
Twenty seconds after that overload the nodes fell behind again, when the checkpoints of all files came due together and took 20% of the CPU in place of 7.

## Tried and dropped

| | |
|---|---|
| Keeping inherited keys in lists, and moving them into the map call by call | The first four lookups among 11,000 keys took 0.27 ms against 0.5. That is 5 ms of a survivor's takeover, for 130 lines (100e6281, removed by c5631841) |
| Sending the request for votes before the candidate's term is synced | It would save two syncs of eight. But a candidate that loses power could win with a vote that was given for another log |
| Spreading the elections of the wide shape | A call goes to the first replica, which would campaign before a sleeping heir |

## A restart

A restarted node gets a fifth of the calls at once, and has no connections. A handshake costs 0.7 ms, and clients need as many as calls a second times their latency. That is most of a kill's misses now.
Each first call also asked the directory and looked for the leader, which doubled that latency. So a node that starts in a busy cell asks a peer which names are in use, and looks them up before it is ready.
That took 70 to 110 ms. On one cluster, by turns, restarts cost 670 and 242 misses with it, and 885 and 588 without. So the gain is not shown, and [a poll of the cell](cold-routes.md) has since replaced it.
The last run (c5631841, after 85 s of load) wrote 163 ms after a kill, with 19 misses, but its restart cost 1,521: the worst 10 s had a p99 of 152 ms, **just over the bar**. Its pause took 331 ms, and held.

## What remains

- **A power loss of all** misses both bars: the first write came after 6.7 s, and the worst p99 from 15 s on was 356 ms. The benchmark takes 5.0 s of that to bring the disks back and start the processes.
  Every busy database had written after 13 s. Nothing was done about it.
- **The first seconds of a load** are lost to handshakes, in the nodes and in the generator, and to opening every database: two or three here, and eight in the wide shape.
- A silence that is learned makes a real pause slower to notice for two to four minutes: one of 163 ms made it 262.

## Details that the manual leaves out

These hold for 0.2.0.

### Health

`/readyz` fails on a node that reaches no other, or fewer than half of its cell, and in a busy cell on one that is starved of CPU, has just been paused, or has yet to have CPU to spare since it started (20 s at most).
After SIGTERM it fails, and the node serves for another 0.75 s. A WebSocket is then closed with 1001, once its requests are answered and its transactions have ended or had 5 s.
