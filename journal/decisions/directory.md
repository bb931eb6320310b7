# The directory

**Problem.** A name must map to at most one database, 404 and 409 must be proof, creating must be quick
in bulk, and a crash at any step must leave a whole database or nothing.

## Creating: reserve, found, publish

| Option | Why not |
|---|---|
| Found the replicas, then insert the row | One write fewer, but a replica with no row could be garbage or about to be published, so nothing could ever be cleaned safely |
| Leases on reservations | A clock would decide whether a slow import survives |
| **Reserve the row first; anyone may abandon a reservation** | Chosen. Publishing is a compare-and-swap, so abandoning is always safe. Asking the creator first is only politeness |

Each new replica checks itself against the directory about 10 s after its birth, which covers a creator
that died. Its file had the database's name from birth, so a creation that failed left strays. Now it is named only
once its node knows that the name is published: from the creator, from any use, or from the directory, which it also
asks as it stops. That is one more call to each replica. Deleting needs no record of intent: the tombstone is one, and any replica that sees it frees
the name. Rows are never deleted. They keep old tokens revoked, and they let a replica tell "deleted"
from "a rescued shard has forgotten me", in which case it lists itself again. That was not enough: see [proof.md](proof.md).

Five nodes sharing three CPUs, tmpfs, empty databases: 6,000 in 3.2 s and 100,000 in 60 s, with replicas
from 59,996 to 60,004 a node. (Shards then had three replicas.) Every node places from the same stale
counts, so each corrects only its share of an imbalance, one fifth here.

## Shards split; they are not fixed

A fixed 256 shards would make every page of a listing wake 256 groups on a cluster of five. There were
4, doubling to stay at one per four nodes; now they are cut [to balance the cells](cells-alone.md). To split, the parent first shrinks its span, which fences
nodes with an old topology; then the rows are copied; then the topology names the heir. Those names
cannot be looked up in between. Freezing only writes would avoid that, at the price of two more states,
and cached routes are not affected either way.

## Five replicas for system databases

They began with three, like tenants. With 100 processes and 16,000 databases, killing ten nodes left 307
databases without a majority, as it must. But of 2,000 first requests, 44 failed for that reason and
49 because one of the 32 shards had lost two replicas. A shard takes every uncached name with it, so
system databases now have five replicas wherever a cell has five nodes.

## Replicas that missed their removal

The engine tells a replica that it was removed, but only the leader that removed it does so. After a
crash or a handover at that moment, the replica slept on for ever: 3 of 300 in the first run of
`TestMovesSurviveCrashes`. The janitor missed them twice over. It trusted a hint that still named its
node, and once that was fixed, it had no reason to look again. Now a hint is trusted only if it equals
the replica's own configuration, and whoever drops a node from a hint asks that node to check.
A periodic sweep would be simpler, but an idle node must do nothing per group.
