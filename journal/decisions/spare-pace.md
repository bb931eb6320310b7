# Copies go as fast as what is spare

**The problem.** A node pulled 48 MiB/s, at most 120, one peer supplied 45, and all pages were checked at 2 MiB/s, on any machine. A node of 900 GB would have taken four hours to replace, and four days to check.

**Decision.** One rule, `load.Spare`: a pace doubles in half a second while its work is in debt and the CPU needs under 80%, and halves in a fifth of a second otherwise, down to a floor. Pulls go by the receiver's CPU and
each supplier's, and replays by their own. The search for rot goes by the same rule, up to the rate that ends a pass in 12 hours: more would be of no use. What the disk has left stays [the budget's](disk-budget.md) to say.

| Option | |
|---|---|
| Multiply the caps by the cores | It says nothing of the disk, nor of what the clients take |
| No pace but the budget and [the files' share of the CPU](even-checkpoints.md) | That share holds only on one CPU, and entries are appended and fed on the loop, outside both |
| **Rise while there is time to spare** | It needs no figure of the machine |

Three other caps went with it. None was measured on a machine that is large enough to reach them.

- The budget kept patient work at 110 MiB/s. On a node that runs no calls it now rises by a tenth for each second of waiting, until the disk stalls. A node that serves clients still stays at 110.
- A leader in a busy cell had 16 MiB of moves in flight, which is one firm. It now has 64, as in a quiet one.
- A supplier read a pull's pages one miss at a time. It now sweeps them, past the page cache.

An idle node takes one step of the search for each ping, so it reads about 10 MiB/s at most.
