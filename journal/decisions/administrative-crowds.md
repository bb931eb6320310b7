# A crowd of administrative calls

**Problem.** Among [a hundred machines](../measurements/separate-machines.md), the audit's 3,200 concurrent requests made the nodes of one
cell take each other for down, again and again. Nothing bounded such calls. Each `verify` or `describe` makes three or more
calls to other nodes, each on a connection of its own, and Go runs ready goroutines in turn: the round that sends the pings is
one among thousands.

**Measured** on three one-CPU nodes with TLS, tmpfs and 3,000 small databases. The clients shared the nodes' CPUs. For 12 s they
offered 2,000 writes/s, while a crowd asked for `verify` and `describe` without pause. Latencies leave out the first 4 s, in which
the crowd connects. One run each.

| Calls at once, for each endpoint and node | Crowd | Peers taken for down | Writes failed | p50, p99 ms | Calls/s |
|---|---|---|---|---|---|
| | none | 0 | 0 | 19, 33 | |
| Any number, as before | 3,200 | 34 | 61% | 2,953, 6,749 | 210, most refused or missing a replica |
| 533, with 4,000 connections kept to a peer | 3,200 | 18 | 46% | 1,350, 6,252 | 260, half of them so |
| The same, and 16 at once at the peer | 3,200 | 22 | 46% | 3,077, 10,378 | 250, more than half so |
| 16 | 3,200 | 0 | 0 | 29, 192 | 690 |
| 8 | 3,200 | 0 | 0 | 28, 106 | 550 |
| 4 | 3,200 | 0 | 0 | 23, 46 | 350 |
| **4, and a turn of at most 100 ms** (500 above) | 3,200 | 0 | 0 | 24, 87 | 330 |
| The same | 10,000 | 0 | 0 | 28, 1,305 | 330 |

- **A queue for each endpoint**, so that `status` or `rescue` never waits behind an audit.
- **A turn ends by itself.** Otherwise four calls about a database with no majority would stop the endpoint for ten seconds.
  So at least 40 calls a second begin, whatever they wait for.
- **Nothing is refused.** A call that waits costs only its connection, and a refused one would come back at once.
- A bound at the peer did not help by itself, and was left out. So the bound is for each node that takes calls: hundreds of
  nodes that are all asked about one cell can still send it a crowd. That was not tried again.
- We did not look for the cause of the last row's p99.
