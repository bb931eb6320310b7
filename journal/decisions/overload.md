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
One such run shows no gain. If three do not either, `route/crowding.go` should go.

## The share of a swamped node

It shared 512 calls among its databases, which is six for each of eighty. A call in such turns cost about 85 µs, against 67 in full ones, just as refusals began to cost too. Each may now have a full turn of 16,
within three times that total (98a80523). That was not timed by itself.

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
