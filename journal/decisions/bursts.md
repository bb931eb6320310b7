# Turns in bursts

From 84% of the CPU, the calls of busy databases wait for one common burst of turns, 4 to 50 ms apart. Reads, transactions and quiet databases go ahead of it. [The curve](quiet-nodes.md#the-pace) has since changed.

## The problem

Each database had a timer of its own, so its turn came between other kinds of work. A prototype on d1d15c9 ended all the waits together every 20 ms. At 1.8 calls a turn
that cut the turn from 118 to 89 µs a write, where timers with nearly as many calls saved 8. At four calls it cut 87 to 73. So most of the gain is warm code and not shared turns.
It also took the median from 7 to 19 ms, and had every read of a busy database wait.

## Options

Five one-CPU nodes in memory, 400 databases at a tenth of the size, 6 s a rate, on a machine that others kept busy. Beside the postings run 20 pages of ten reads a second.
**One run each**, before the polled loop, so differences of a fifth mean nothing. Each cell has the postings' p50 and p99, the pages' p50, all in ms, and µs a write.

| | 15,000/s | 25,000/s | 35,000/s |
|---|---|---|---|
| A timer each, from 85% of the CPU | 9, 26; 60; 272 | 25, 74; 211; 174 | 44, 144; 428; 132 |
| Bursts from 72%, for reads too | 15, 39; 73; 269 | 43, 110; 295; 178 | 53, 157; 416; 135 |
| The same, but a read ends its database's wait | 17, 43; 87; 270 | 24, 58; 137; 167 | 47, 143; 444; 131 |
| That from 55%, in full at 90% | 21, 44; 83; 262 | 36, 94; 330; 169 | 37, 94; 358; 122 |

**The wrong guess** was that early bursts would save the 45 µs that they did in the prototype. At 15,000/s they saved 10 at most: what a burst frees, the pace spends on shorter
rounds, and the median doubles. So bursts begin as late as the timers did, and reach their length sooner. These runs do not show that they raise the highest rate.

Two more rules came from reading, and were not timed by themselves:

- A read that takes the waiting writes along must wait for their commit, and splits their turn. It now has a turn to itself, which costs one confirmation. Once bursts are 30 ms apart
  the node has no CPU for that, and reads wait too. A read is known by the first word of its first statement, since the call is not decoded yet.
- A burst can last 25 ms. It has a line of its own, which a worker takes from only when nothing else is ready. What is left when the next is due joins the ordinary line,
  so it cannot starve, and overload shows there as before.

## Turns on the round's goroutine

With one CPU, each round woke a worker and waited for it: two switches, a timer, and often a second thread that woke to find nothing. Now the round takes the turns itself, for 2 ms at most.
A turn that waits for the disk, or is still running after 4 ms, keeps that goroutine, and the rounds go on on a new one (`database/inline.go`). The runtime's share of an interactive transaction was 19 µs afterwards.

With bursts and the polled loop, as above but 4 s a rate:

| | 1,000/s | 15,000/s | 40,000/s |
|---|---|---|---|
| A worker | 3.3, 6.3; 6.0; 1,274 | 10.2, 35; 82; 269 | 83, 553; 602; 120 |
| The round's goroutine | 3.3, 6.1; 6.2; 1,379 | 6.0, 27; 37; 257 | 46, 365; 326; 116 |
| A worker again | 3.4, 5.8; 6.3; 1,345 | 7.7, 38; 57; 269 | 88, 301; 684; 123 |

It did not help interactive transactions, and may cost them something. Beyond what they hold, at 5,500 and 6,000/s, p99 was 1,343, 819, 1,810 and 1,794 ms against 2,097, 119, 635 and 395.
