# Nodes of many CPUs

One goroutine runs a node's rounds, and with three CPUs or more it is what the node runs short of. So such a node leaves to other goroutines all that needs none of the engine's state:
reading the links, writing large frames, answering calls, and the first touch of the arena's memory. Its log's span follows its memory. Groups are still stepped one after another.

**Four CPUs hold about three times what 8c37632c did, where the aim was 1.4. Eight hold only 1.1 to 1.4 times what four do, where it was 1.7.**

    flotilla bench month-end --nodes 3 --cpus-each 8 --databases 2400 --busy 2400 --scale 0.01 --connections 6000 --dir /dev/shm --warm-up 3s --phases steady@100000/4s,...

Everything here ran on EPYC virtual machines of 32 cores, with steps of 4 to 10 s, and without security unless that is said. Each table or row had its own machine, so compare only within it.
The runs were ended before their audits. [One on five machines](../measurements/five-large-machines.md) passed its audit.

| The highest rate that held, in three alternating runs | Writes/s | Acknowledged at most | CPUs in use then |
|---|---|---|---|
| 8c37632c, four CPUs | under 25,000; 25,000; 30,000 | 43,500; 43,800; 42,700 | 2.7 |
| 98a80523, four CPUs | 70,000; 80,000, after missing 70,000; 90,000 | 81,400; 88,700; 92,700 | 3.6 |
| 98a80523, eight CPUs | 100,000; 100,000; under 100,000 | 123,600; 116,600; 117,100 | 6.1 |

The host kept the machine's CPUs waiting for 25 to 103 s in each run of half a minute but the first. On a quiet host, an earlier build's eight CPUs held 135,000/s in one run, with a p99 of 110 ms.

## The problem

Before these changes eight CPUs saturated at 76,000/s, with half of them idle. The rounds had 70% of a core, and were running or blocked all the time.
They waited for the router's lock once for each reply, and for the arena's while somebody's first touch of a huge page went through the hypervisor.

## Each change

One run each, so a difference of a tenth means nothing.

| Change | CPUs | Without | With |
|---|---|---|---|
| Slabs are mapped ahead, links write large frames, and all of a round's groups are prefetched | 8 | 77,000/s at most; waits for the arena took 55% of a core | 83,000/s; 6% |
| The rounds do not read the links | 4 | p99 at 70,000/s and 80,000/s: 148 and 240 ms | 83 and 153 |
| A helper answers the calls | 8 | 83,000/s at most, on the first row's machine | 111,000/s |
| The router's and the scheduler's locks spin for 20 µs | 8 | p99 at 120,000/s: 819 ms; waits for the router took 47% of a core | 159; 6% |
| What other CPUs wrote is prefetched, 32 groups at a time | 8 | p99 at 120,000/s and 135,000/s: 196 and 643 ms | 102 and 110 |
| The span follows the memory. Secure, 90,000/s, one real disk for all three | 8 | A fifth of the writes failed in the second 10 s, and a third in the next | p99 of six times 10 s: 176, 113, 159, 86, 94, 84 |

The span mattered most, and no run of a few seconds showed it. At that rate a node logs 60 MB a second, so with 1,200 MiB it checkpointed each of 2,400 files every 12 s.
The price is that a large node which crashes at its peak has up to 48 s of writes to replay, as a small one has, and they are several times the bytes.

**One CPU is no slower.** Five such nodes with 400 busy databases took 143 and 144 µs a write at 30,000/s without the changes to prefetching, locks and links, and 142 and 143 with them.
At 45,000/s it was 101 and 104 against 104 and 105, and at 55,000/s 99 and 92 against 93 and 94. A first pair gave no figure for the new build.

## What failed

These were switches in a throwaway build. Without them p99 was 102 ms at 120,000/s and 110 at 135,000/s.

| | 120,000/s | 135,000/s |
|---|---|---|
| The rounds' thread has a higher priority, which needs root | 91 | 251 |
| The pace takes the rounds for 86% busy at most | 161 | 258 |
| That, and five workers in place of six | 101 | 471 |
| That pace, short slices for the rounds' thread, and a round skips the scheduler if its lock is taken | 74 | 134 |

One path of the prefetching read a store's queue without its lock. The race detector found that, and it is gone: a plan may follow only what the rounds own.

## What stands in the way

- **The rounds.** At 120,000/s they take 78% of a core for 92,000 entries a second, which is 8.5 µs each, and no part of that is over a sixth. The rest of the node is 3.2 CPUs of turns, 1.1 for the port and 0.9 for links, replies and files.
  Only stepping groups in parallel would lift that. It was not built: a steady replica shares the log's batch, the outboxes, the promises and the books of space and memory, and each would need a part for every thread.
- **Four CPUs are too good a base.** Once a node is short of CPU, calls share turns and a write falls from 175 to 122 µs. Eight reach their rounds' limit at 160.
- **The generator** takes 47 µs a call, half of it in the kernel, and had 6.4 of its eight CPUs in use at 135,000/s. We did not show which of the two ends first.
- **A large node returns badly.** With 18,000 databases, 2,400 of them busy, at 60,000/s on a real disk, a kill held from 1 s on. But 30 s after its return the node had caught up with few busy databases, and p99 was 150 to 500 ms meanwhile.
  It pulled 30 MB a second while the logs grew by 38. Four times the least pace of pulls gave 37 MB, on a disturbed host. Its rounds were full: of their 73% of a core, 23 fed replayed entries to the files,
  15 chose the next window of the replay (`pass.next` visits every file for each), and 23 were a `RawNode`'s. Feeding could move to the goroutine that reads the window.

## Details that the manual leaves out

These hold for 0.2.0.

### Sizing for higher rates

For more, give each node four cores, 4 GB for each core, and a disk that writes twice what it logs: about 2 kB for each write of the cell, divided by its nodes. These were measured with databases of a hundredth that size, so they show only what the CPU allows:

| Nodes | Databases, and busy ones | Writes a second with p99 under 150 ms |
|---|---|---|
| Three of four cores, [on one machine](many-cpus.md) | 2,400, all | 70,000 to 90,000 |
| Three of eight cores, there | 2,400, all | About 100,000 |
| [Five rented machines](../measurements/five-large-machines.md) of eight cores, 2 ms apart | 60,000, and 4,000 | 75,000, apart from its first second. They carried 147,000 with a p99 of about a second. A second cluster, on busier hosts, held only 25,000 |

Beyond four cores, add nodes rather than cores. A node that returns at such rates [may not catch up until the peak is over](many-cpus.md#what-stands-in-the-way), and slows the others meanwhile.

A node spends spare CPU on answering sooner, so it is 75 to 85% busy over a wide range of loads, and near its limit only above 90%.
