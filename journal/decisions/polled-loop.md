# One polled loop

On a node with one or two CPUs, the rounds' goroutine reads the links and the client port, and writes frames and responses. With more it
[leaves both to loops of their own](many-cpus.md). It sleeps on the sockets while there is CPU to spare, and by the clock otherwise.
The log is written by a thread that Go's scheduler never sees. There is no io_uring.

## The problem

Six goroutines handed each call on, and each frame woke a thread at both ends. [An earlier look](rounds.md#the-single-loop) found nothing to gain, but it compared
CPU per write under the adaptive pace, which spends whatever is saved on shorter rounds. So a gain shows in the median, or at a fixed pace.

A throwaway program with one thread a node, checksums and no allocation gave the floor for all but SQL and pages. Prototypes were then switched on and off
under one steady load. In µs a write, over five nodes:

| | At 15,000/s, rounds of 2 ms | Near saturation, 4 ms |
|---|---|---|
| That half of `d1d15c9`, at its own pace | 152 | 63 |
| The floor, with epoll or with io_uring alike | 24 | 14 |
| Rounds serve the port | −11 | |
| Rounds write frames; read them | −7; −4 | |
| No thread at all for the log, which only a disk in memory allows | −7 | |
| SQL on the rounds' goroutine | −3 | |
| Those five together | −24 | −11 |
| One Go processor | −11 | |

Profile-guided optimisation and one connection for each pair of nodes gained nothing.

## The design

Package `poll` has one notion: a service, which is some sockets and a function that takes a turn at them. The port and the links are each written once in that form.
A service runs on its own goroutine until the host borrows it. So there is no busy mode beside a quiet one, and TLS runs on top in both cases.

- A lender's goroutine still takes a turn if the borrower has not for a quarter to half a second. A loop that is held up thus goes on answering its peers' inquiries.
- A frame that the kernel will not take whole is left to its link's goroutine, so a round never waits for a peer.
- The loop gives its Go processor up as it sleeps. We first let it sleep in a plain system call. A goroutine that it had just made ready could then wait out the
  [timer slack](timer-slack.md), and the median of a quiet cluster rose from 3.6 ms to between 4.6 and 7.2.
- Nobody can tell whether an unread request is a step of a transaction. So all rounds are urgent for 20 ms after one was, and for 150 ms after a peer has failed. Neither was timed by itself.

## What each part gains

Five nodes of one CPU, 400 databases at a tenth of the size, in memory, 3 s at each rate, on a quiet 32-core machine. Each pair ran side by side, three times, and passed its audit.

| | p50 at 1,000/s, ms | At 15,000/s | Acknowledged of 45,000/s | µs a write there |
|---|---|---|---|---|
| Rounds read the sockets | 3.3, 3.3, 3.2 | 8.8, 7.8, 8.8 | 40, 40, 39 thousand | 133, 127, 127 |
| Their own goroutines do | 3.6, 3.6, 3.4 | 18.4, 20.7, 19.6 | 28, 36, 38 | 182, 139, 132 |
| As built, beside the next two | 3.4, 3.6, 3.3 | 6.8, 7.3, 6.2 | 41, 40, 44 | 122, 126, 106 |
| A goroutine for each write of the log | 3.3, 3.5, 3.2 | 7.9, 13.1, 6.2 | 44, 40, 44 | 111, 126, 108 |
| No second read after the round's SQL | 3.5, 3.5, 3.3 | 7.8, 9.3, 6.0 | 41, 41, 44 | 122, 121, 104 |

So reading in the rounds is nearly all of it. The other two lowered the median in two runs of three, and did not raise the rate.
Most of the median at 1,000/s is the [bound on syncs](rounds.md#the-logs-syncs).

## The log, and why not io_uring

A first measurement had a direct, durable write of 32 KiB cost 127 to 162 µs from a goroutine, and 42 to 47 through a ring. It did not count the ring's kernel workers,
which do not keep to the process's CPUs unless told to. With all on one CPU, in µs for a round of 3 ms, on a machine that others kept busy:

| | On the machine's disk | In memory |
|---|---|---|
| The round alone | 67, 91, 85 | 72, 79, 55 |
| A goroutine | 219, 197, 174 | 96, 88, 76 |
| A thread outside the scheduler | 218, 203, 183 | 99, 89, 82 |
| A ring, with write and sync linked | 250, 180, 247 | 102, 84, 90 |

A sync always goes to one of the ring's threads, so the switches are the same. A ring would also need a second way where containers forbid it. And as we read the kernel, a direct write that
is under way does not keep its process from ending, so it could land after a new process has read the log. We did not try to provoke that.

The thread stays for a small gain. In three nodes on a disk, at a fixed pace, Go's scheduler had 5.1, 5.3 and 5.4% of the samples with it, and 6.6, 6.2 and 6.5% without.
CPU per write did not differ beyond the noise. A write that fails or is short, a new segment, and a file behind a wrapper that injects faults all take the ordinary way.

## Four CPUs

The same load on five nodes of four CPUs, 4 s at each rate, alternately. The port has a loop for every three CPUs.

| Links are read by | µs a write at 110,000/s | p99 there, ms | At 130,000/s | At 150,000/s |
|---|---|---|---|---|
| Their own goroutine | 167, 159, 159 | 207, 60, 75 | 436, 153, 713 | 631, 750, 799 |
| **The rounds** | 155, 158, 149 | 75, 97, 51 | 169, 144, 92 | 305, 610, 127 |

Just after each of the latter, nodes of one CPU held 30,000, 30,000 and 45,000/s, the last after missing 35,000. So four held 3.7, 4.3 and 3.3 times as much. Two, three and more than four CPUs were not measured.

## What is left

In one profile of a saturated secure node the port took 20% of the samples. The kernel's send and receive were half of that, with loopback's other end, and TLS a quarter.
Links took 7%, and switching threads 5%. Acknowledgements that Linux sends by themselves once answers take 40 ms were 1.2%, and the port now asks it not to; that was not measured again.

At a third of the rate, switching still takes a fifth: about ten switches a round, for the worker, the log, the runtime's monitor and its search for work, none of them over 2%.
One Go processor gave p50 of 7.0 ms against 7.7 at 15,000/s, in one run. It was not taken, since a long read at the lowest priority could then hold the only processor.
