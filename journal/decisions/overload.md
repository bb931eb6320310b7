# Twice the highest rate

**Decision.** A swamped node keeps enough calls to fill its turns. The node that a client reached refuses calls itself only for a database that floods it. Refusals stay as dear as they were, since most of that is the socket.

Runs are of three secure nodes with 240 busy firms, beside other work on the machine, and were not audited. Their highest rate was between 16,000 and 21,000 writes/s, by the machine's mood.

## What a refusal costs

| µs, at the node that the client reached | |
|---|---|
| Sending, which over loopback includes the client's side of TCP | 10 |
| Receiving, TLS, the token and routing | 11 |
| Failing each request of the call, as Hrana wants | 4 to 6 |

So at twice the highest rate, merely to read and refuse takes two fifths of the CPU. While a client's 3,000 connections were all waiting and nothing was refused, the cluster acknowledged 23,000 to 25,000 a second.
Once refusals freed those connections, it acknowledged 13,000 to 17,000. **The quicker the refusal, the less gets done.** Only holding refusals back would change that, and then one tenant's flood would take
all of a pool's connections from the others. It was not built.

## Refusing at the entry node

Once a leader had refused a database's call, the entry node sent no more at once than were left, for a second, and refused the rest itself (beaf4604). That spares two hops.

It was switched every 6 s under a load of 48,000/s, in memory. The cluster acknowledged 25,300, 21,200 and 27,700 a second with it, and 29,600, 27,300, 25,800 and 30,000 without.
A database has only a few calls under way from one node, and such small limits leave its leader short of them. So the rule now holds only from 32 calls up.

That remainder was switched in the same way while one firm offered 24,000/s beside the others' 12,000. Their p99 in single seconds was 68 to 264 ms with it and 79 to 397 without, while 79 leaders moved.
One such run shows no gain.

So builds with and without it ran side by side, two of each, on a quiet 32-core machine (AMD EPYC), and changed places in each of six rounds. All passed their audits. In the first two rounds the host kept the CPUs waiting.

    flotilla bench month-end --secure --dir /dev/shm --scale 0.1 --databases 300 --busy 240 --nodes 3 --rate 12000 --warm-up 8s --phases flood/20s

| The other firms, in each round's two runs | With the rule | Without |
|---|---|---|
| p99 of the flood's median second, ms | 189, 182; 121, 126; 157, 132; 153, 190; 195, 169; 147, 183 | 195, 274; 134, 130; 126, 122; 261, 424; 220, 317; 257, 187 |
| Its mean | 162 | 221 |
| Calls refused or dropped, both runs together | 2,331; 0; 466; 1,112; 5,136; 875 | 5,250; 0; 0; 8,590; 4,766; 2,170 |
| The flooding firm's postings, in all runs | 1.81 million | 1.80 million |

**`route/crowding.go` stays.** The others' p99 was lower with it in five rounds of six, and half as many of their calls failed, at no cost to the flooding firm. The gain is in the four rounds with the worst latencies.
It does not protect them fully: over the whole phase their p99 passed 150 ms in all 24 runs.

## The share of a swamped node

It shared 512 calls among its databases, which is six for each of eighty. A call in such turns cost about 85 µs, against 67 in full ones, just as refusals began to cost too. Each may now have a full turn of 16,
within three times that total (98a80523).

In [runs of 10 s](connection-storms.md#whether-the-pace-slows-a-step-up) the earlier share seemed the better, so both ran for 25 s at 42,000/s, side by side as above, with `--scale 0.15`. All passed their audits, with no election.

| Thousands acknowledged a second, in each round's two runs | | Mean |
|---|---|---|
| Full turns | 11.8, 10.5; 19.6, 22.6; 19.8, 23.6; 27.2, 24.7; 25.9, 29.4; 25.3, 28.4 | 22.4 |
| The earlier share | 10.6, 9.8; 19.7, 18.5; 21.4, 20.7; 25.3, 26.7; 28.1, 27.2; 25.1, 22.0 | 21.3 |

The host disturbed the first round. Full turns gain 5% at most, which is within the noise, and are never clearly behind, so they stay.
Back at 15,000/s, no second of any run had 1% of its calls fail, and the worst had a p99 of 264 ms.

## Afterwards

| 25 s at 40,500/s, then 18,000/s, on reference nodes | Elections | p99 in the seconds that followed, ms |
|---|---|---|
| 0b4a40c0 | [87](../bugs/overtakers-follow-a-collection.md) | Refusals for 8 s, then 184 to 582 |
| With that mended | 0 | 71 to 102 for 8 s, 205 to 360 for 6 s, then 82 |
| 4e44f411, and more handshakes | 0 | Refusals for 4 s, 268, then 78 to 177 |

The relapse in the second row is the [first cycle of checkpoints](even-checkpoints.md). Long rounds had held them to half their share, and they then ran flat out. No leader moved in the last two rows.

At b6c25071, with disks that were 1.7 times faster, 42,750/s were offered for 30 s to a cluster that had just held 19,000. It acknowledged 23,300 a second, with no election and 6 hand-overs.
Back at the whole 19,000 it refused calls for 5 s, and p99 was then 100 to 387 ms for 12 s. **So the bar, nine tenths of the highest rate within 10 s, is not shown.** That overload also fell into the first cycle of checkpoints.
A node that is full but refuses nothing can still be given leaders.

## Details that the manual leaves out

These hold for 0.2.0.

### Limits on waiting calls

- Unanswered calls to one database. 2,048. On an overloaded node, its share of 512 to 1,536 for each CPU, and at least one. A node counts as overloaded after a second of lateness, or three if it has just begun to lead many. `NOT_APPLIED`.
- A long write's wait for the CPU. Another 30 s, and more for large ones. On a node of 3 GiB, 768 may wait, or 96 if they take much memory. `NOT_APPLIED`, but the oldest goes on.
