# A hundred machines

**The question.** The [simulation](../decisions/thousand-nodes.md) says that a node's links and calls do not grow with the cluster, but it models neither Raft's frames nor CPU,
and 32 cores cannot give a hundred nodes one each. Do a hundred machines hold 90% of the rate per node of five through the HAProxy map, and 60% through any node?
Does a creation take at most 1.5 times as long as among ten? [Older code](separate-machines.md#many-machines) reached 80% and 30%, in steps too coarse to tell, and without HAProxy.

The bars name a hundred, so fewer cannot answer. Each machine had three cores: one for the node, and two for its generator, HAProxy and the network's tunnel,
which alone took 70% of a core last time.

## The answer

**Both rates miss. A creation just meets its bar at the median.** The run also found [a crash](#what-went-wrong).
It has not been repeated since [cold routes](../decisions/cold-routes.md) became cheaper, because [five large machines](five-large-machines.md#what-stands-in-the-way) missed first.

| | Few nodes | A hundred | Ratio | Bar |
|---|---|---|---|---|
| Writes/s a node, through the HAProxy map | 2,800 | 2,200, with p99 120 ms | **79%**, or 50% of five without HAProxy | 90%: **missed** |
| Through any node | 4,400 | 750, with p99 85 ms; 175 ms at 1,000 | **17%** | 60%: **missed** |
| A creation, median (p99), against ten nodes | 33.6 ms (68) | 50.1 ms (124) | **1.49** (1.83) | 1.5: just met |

A rate is the highest step of 10 s with p99 under 150 ms. **These are single, noisy runs:** through the map, 2,000 missed with 151 ms, 2,200 held, and 2,400 missed with 161.
The reference is the same machines as twenty clusters of five, half of them behind HAProxy, and its figure is the median of the nine of each kind that passed their audit.
Those held 2,000 to 3,400 with HAProxy, and 2,400 to 4,800 without; four held the last step. The fives ran 29e2b35, and the tens and the hundred 7e3e494.

![p99 against the rate for each node](../plots/a-hundred-machines.svg)

| At a hundred | |
|---|---|
| Forming 14 cells, until the map stood still | 17 s; ten nodes took 4 s, and five 2 |
| Importing 100,000 databases | 30 s; the median generator of five took 18 s for as many a node |
| Idle, for 15 s from 22 s after the last audit | 1.1% of a core, at most 2.1%; 249 MB |
| Ten nodes of ten cells killed for 15 s, at 150,000/s sent by cell | 20 busy and 20 sleeping databases that each had led all took a write within 0.21 to 0.59 s. p99 was 73 ms in the worst 10 s. Nothing was refused, and 1,016 outcomes were unknown |
| Audits | All passed: 38.7 million postings, and at the end all 100,000 databases |

## Where the rate goes

- **Through the map, a write costs no more CPU than among five:** 275 µs at 2,400 a node, against 261 to 286.
- **The worst cell sets the p99.** Judged by its median generator, the median cell held 2,700, near the fives' 2,800. One cell held no step. In another the host took up to 40% of a node's core,
  and from 2,600 on its p99 was 0.5 s or far more. The cells were offered 86 to 107% of the mean load for each node.
  Uneven machines are not the whole gap: with the fives' histograms merged as the cells' are, they still hold 2,800 behind HAProxy, and 3,100 without.
- **HAProxy cost the fives a third of their rate.** It shared two cores with the generator and the tunnel, so this says little about a proxy on its own machine.
- **Through any node it is the tail that fails, not the throughput.** At 2,200 a node 99% of the load was acknowledged, at 306 µs a write against 292 through the map, but p99 was 387 ms.
  Our guess is that calls spread over 99 links are not gathered into packets, and that the tunnel charges for each. No profile was taken, so the node's part is not known.

A later reading of the same reports, second by second, did not settle whether the cause is ours or the network's. Nothing was changed in the nodes. These are the median generator's figures:

- **Each step began after some 15 s without load, and its first second was nearly always its worst.** Through any node at 1,000, p99 was 251 and 150 ms in the first two seconds, and then 81 to 119.
  Through the map at 2,400 it was 153, and then 75 to 122. A tenth of a step is enough to set its p99, so longer steps might show higher rates, for the fives too.
- **That is not all of it.** At 2,200 the median write took 72 ms through any node, against 26 through the map, and no second had a p99 under 200.
- **The tunnel's cores were busy, but not full.** Through any node, the median machine's two that ran it and the generator were some 60 to 70% busy, and the node's own 82 to 88%.
- **A wrong guess.** The node's process had only 62 to 70% of its core, which is below where [rounds are paced](../decisions/rounds.md), so we took it to be unpaced. But the pace goes by the share of what the process could have had.
- **An untested guess.** Each node must learn 8,000 routes, and a route from the directory names no leader. So a first call costs a lookup and perhaps a wrong replica, and the least busy firms reach a given node about once a minute.
  The counts of lookups and retries for each call would tell.

## What went wrong

- **Three nodes of 29e2b35 crashed under plain load**, one among the fives and two in a first run of the hundred. A connection that its client had reset had no remote address, and the loop that accepts connections read it.
  f26e49a [mends that](../bugs/reset-connection-kills-its-node.md), and no node crashed afterwards. That first run held 2,000 and 2,600 but not the steps between, and has no figure, since its audit failed.
- **The benchmark takes HAProxy's 502 for a wrong answer**, where a client must take it for an unknown outcome. That failed the audit in the two cells with a crash, and is why the ten kills were not sent through HAProxy.
  It also failed three databases of an overloaded five in which no node died. Why those connections closed is not known.
- **The full rate on new connections is still too much.** The warm-up through any node, at 1,000 a node, had 11,424 refusals in 8 s.
- **Our script** at first stopped one set of clusters and started the next in one command. Emptied nodes rejoined their old cluster, as they should. That attempt was thrown away.

## The method

The machines were virtual, with AMD EPYC cores, uncapped disks and a round trip of 2 ms. The node was pinned to one core, of which the hosts took a median of 1 to 10%, and at times 41%. Security was off.
Each node had 1,000 databases, 80 of them busy, at `--scale 0.01`. Each machine's generator drove busy firms of its own cell (`--own`), on a [shared schedule](../../internal/bench/README.md#other-machines).

Each also had its own HAProxy, with `deploy/haproxy.cfg` and the whole map. To spare the tunnel, it checked the health of its own cell only, and sent requests that name no database to its own node.
So the postings of one proxy all went to one cell, which flatters the map. "Any node" gave each generator all hundred URLs.
For creations, every machine made 20 empty databases through its own node, 0.2 s apart, in a cluster that had just formed.
