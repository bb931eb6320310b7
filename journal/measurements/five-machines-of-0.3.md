# Month end on five separate machines, after the work on robbed cores

**The questions.** At 94e788b1 five rented machines missed 15,000 writes a second from any start, after a kill, and during a refill. The changes since were chosen on [robbed cores](robbed-cores.md),
which imitate the lost CPU but not the machines' tunnels, interrupts and virtual disks. Do used firms now start without failures there, and hold for five minutes? Does a kill hold from 2 s on? How fast is an empty node refilled?
Five servers and a generator are the fewest that can say.

## The answer: the start fails nothing, and 15,000/s still does not hold

Each server had two EPYC cores, with the node pinned to one and limited to 3 GiB. A tunnel ran beside it, with a round trip of 2 ms. Disks were capped at 3,000 operations and 125 MiB a second.
The runs were secure and without backup, at d1033cdf, which still had [the two changes that were then undone](#the-builds-side-by-side). The generator was patched to give quiet firms 2.5 MB, which makes 22 GB in all and is what the disks held.

Five minutes of load came first. That run is void, since its generator's host took half of the CPU, and the generator then moved to another machine. The firms slept for two minutes, and the page caches were emptied.

    flotilla bench month-end --urls ... --databases 600 --warm-up 0s --phases steady@15000/300s,outage@15000,outage@15000

Both runs passed their audits, of 4.4 and 11.8 million postings, which covered all busy firms and up to 200 quiet ones. No node crashed, and none had over 2,823 MB.

| | Seen | Bar | At 94e788b1, on other machines | Stolen from the nodes |
|---|---|---|---|---|
| The start on used firms | Nothing failed in the first 14 s; p99 was 807 ms at worst | | 28 to 75% failed in the first 10 s | 0 to 2% |
| All five minutes | p50 54 ms, **p99 465**; 0.4% refused | 150 | 2.2% failed | 0 to 5%; 13% at one node's worst 5 s |
| A kill | Writes again after 1,721 ms. **p99 never held,** and 2% were refused | Holds from 2 s on | | Up to 20% in 5 s |
| A node returns empty | **54 MiB/s**, level in 273 s; **180,286 refused** | 60, and none | 33 MiB/s; 54,488 refused | **Void:** 30 to 45% at that node in the last two minutes |

**What stands in the way is the CPU.** A node's process got 73 to 82% of its core, a write cost 257 µs, and the cores idled for 1.3 to 5.3%. Four such nodes cannot carry the load of five, so a kill or a refill is an overload there.

## The builds side by side

So the builds took turns on the same machines and data. Each turn killed and restarted all nodes, and had 40 s of warm-up and 40 s that counted. **These were not audited.** † is void: a node's host took over 10%.

| Build | p50, ms | p99 | Refused of 600,000 | Leaders handed over |
|---|---|---|---|---|
| 26ee1cc3, before this work | 97, 67, 115†, 142 | 432, 224, failed†, failed | 986, 448, 29,861†, 25,140 | 32, 13, 48†, 67 |
| d1033cdf | 84, 54, 104 | failed, 471, failed | 24,235, 2,691, 70,633 | 56, 76, 200 |
| With [the pace by the busiest peer](../decisions/cell-pace.md) | 69, 50 | failed, 528 | 23,909, 4,222 | 47, 74 |
| Without the short rounds and the files that give way | 97 | 1,204 | 5,171 | 133 |
| **Without the quick fading of penalties and the heirs that do not wait,** as now | 38, 82†, 75 | 190, failed†, failed | 1,341, 14,611†, 21,643 | 8, 34†, 56 |

In the first five turns, the builds with those two changes moved more leaders and refused more than the old one, so dfe535af undid both. The later turns agree, but weakly: the old build's last one refused 25,140 with little stolen.
So these machines vary as much as the builds do. The present build had the lower p50 in each turn next to the old one's, and no gain in p99 is shown. Which of the two changes did harm is not known.
Neither had been timed by itself in a steady load on full cores.
