# A failover on cores that are short

**The problem.** With a quarter of each node's CPU taken in bursts of up to 8 ms, busy databases wrote again 649 ms after a kill, and the worst 10 s had a p99 of 319. The bars are 300 and 150. **Both are still missed.**

**How it was looked at.** A throwaway build logged each round and each step of each busy group, beside `perf`. Five secure reference nodes at 15,000 writes/s, each beside such a process. **Each figure is one sample.**

## Where the time goes

Full size, one audited run of cb8af137, with 0.7% stolen by the host. Faults came about 45 s apart, from 45 s into the load. After the first column, times are ms from when the survivors noticed, for the median and the last busy database.

| | Noticed | Won | Had its proposer | First write committed | The benchmark's figure | Waits for the disk | Worst 10 s |
|---|---|---|---|---|---|---|---|
| Kill 1 | 76 | 184; 244 | 299; 417 | 593; 1,310 | 2,069 | 1,123 | Failed |
| Kill 2 † | 94 | 126; 180 | 217; 294 | 370; 730 | 2,188 | 527 | 1,122 |
| Kill 3 | 87 | 98; 142 | 151; 229 | 275; 440 | 788 | 24 | 324 |
| Kill 4 † | 45 | 52; 59 | 69; 167 | 148; 233 | 352 | 5 | 197 |
| Kill 5 | 96 | 72; 102 | 121; 345 | 226; 527 | 686 | 47 | 229 |
| Kill 6 † | 90 | 73; 99 | 111; 166 | 202; 444 | 721 | 117 | 174 |
| Power lost † | 45 | 33; 105 | 48; 148 | 110; 171 | 310 | 54 | 141 |
| Kill 7 | 58 | 58; 71 | 89; 110 | 169; 257 | 391 | 12 | |

† With the short rounds below.

- **[Cold heirs](../bugs/heirs-stay-cold-on-slow-machines.md) made the first two.** Their fix was undone.
- **The rest is a chain.** From the pre-vote to the first commit there are sixteen hops and eight syncs, since each vote and entry waits for keepers. Each step takes a round, and a survivor's rounds take 5 to 15 ms.
- **The 1,120 quiet elections were a wrong guess.** A survivor wins under ten in the first half second, and they show as about 2% of its CPU over the next three.
- **Four such nodes have next to nothing to spare.** They rested for 0 to 10% of the time, so any hitch is slow to drain. One collection took 0.4 to 4 s.
- **The return is often worse than the kill.** At a quarter of the size, handshakes took 19% of the returned node's core for 2 s, and 11% over 12 s. Fresh memory took another 10%. It led nothing for 16 s, until it had replayed its log.
- **Silence is slow to notice after a stall.** At that size a node that was cut off was noticed after 228 ms, and its databases wrote after 497. Pauses were noticed after 204 to 502 ms. But one that came within 20 s of a pause of 1 s
  took 1,200 to 1,400, since all peers are given twice the last stall. That may be the 1,724 ms of the rented machines. It was left, since the rule keeps a stalling machine from causing elections.

## Tried, and not kept

For 300 ms after a peer's loss, the rounds were changed so that an election's messages wait less. Medians of the time to win, in ms:

| | Full size, in the order above | A quarter of the size, pauses at 12,500/s |
|---|---|---|
| As it is | 184, 98, 72, 58 | 72, 54, 98 |
| Every other round serves only the links, and at full size files wait too | 126, 52, 73, 33 | 80, 42, 57 |
| The engine also runs before the SQL, which gets 0.2 ms a round | | 105, 53, 28 |

The second row may gain 20 to 40 ms. That is less than two samples differ by, and would not reach the bar. It is the first thing to try again.

Sending the request for votes before the candidate's term is kept would save four steps of 24. It may be safe if its log is kept already and its win waits, but that changes the election's proof, and was not built.
