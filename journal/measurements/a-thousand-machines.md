# A thousand machines

**The question.** Do 1,000 real nodes with 1,000 databases each form and fill within ten minutes, idle under 2% of a core, hold 80% of the rate per node of five,
write again within 3 s of ten kills, and pass a complete audit? The simulation models neither Raft's frames nor CPU, and one machine of 32 cores and 125 GB
can give a thousand nodes neither a core nor 250 MB each. So only a thousand machines can say. Fifteen rehearse the steps first, and give the reference as three fives.

**The thousand were not run, and nothing is claimed about them.** [A hundred](a-hundred-machines.md) had missed both their rates, and the cause was neither found nor mended.
The plan was to stop at the first size that fails. The run would have cost some 370 core-hours.

## The rehearsal

One run of each, of the server of 2f0d0a3, without security, for three core-hours. Node, generator and the network's tunnel shared each machine's one core.
Each node had 1,000 databases, 80 of them busy, at `--scale 0.01`. Each generator created, drove and audited firms of its own cell (`--own`), through any node of that cell. All audits passed.

| | Three fives | Fifteen, in two cells |
|---|---|---|
| Forming | 2 to 3 s | 4 to 5 s |
| Filling, with a first audit | 67 to 82 s | 83 to 97 s |
| Idle, for 20 s from 30 s later | 0.6 to 1.5% of a core; 161 to 178 MB | |
| One node of each cell killed for 15 s, at 280 writes/s a node | | 22 busy and 40 sleeping databases that they had led took a write within 0.65 s. p99 over those 20 s was 172 ms |
| Auditing all 15,000 afterwards | | 47 to 53 s |

![Fifteen machines through two kills](../plots/fifteen-machines.svg)

| Writes/s a node, for 10 s | 400 | 550 | 700 | 850 | 1,000 | 1,200 |
|---|---|---|---|---|---|---|
| p99 of the first five, ms | 122 | 142 | 228 | 262 | 590 | infinite |
| The second | 127 | 147 | 975 | 750 | infinite | infinite |
| The third | 106 | 199 | infinite | 385 | 1,499 | 1,688 |

The median five held 550 a node under 150 ms, so a thousand would have to hold 440.
