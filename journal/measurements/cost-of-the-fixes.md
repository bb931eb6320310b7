# What the fixes since 31ebb87 cost

Each bug's file has its own cost. This is their sum, as far as it has been measured.

## Speed

31ebb87 against 8fc9bbe, alternately, three runs each on one machine with nothing else on it. The data was in memory, at a quarter of the size:

    flotilla bench month-end --scale 0.25 --rate 15000 --phases steady/30s,kill/5s,idle/25s --dir /dev/shm/DIR

| | 31ebb87 | 8fc9bbe |
|---|---|---|
| p50 at 15,000/s, ms | 12.7, 12.2, 9.9 | 13.7, 11.3, 9.9 |
| p99, ms | 85, 54, 42 | 61, 52, 48 |
| p99 of the first 5 s, ms | 93, 109, 100 | 242, 143, 78 |
| CPU for a write, µs | 278, 277, 273 | 280, 276, 273 |
| Refused | 0, 0, 0 | 0, 0, 0 |
| A killed node's busy databases write again after, ms | 541, 341, 283 | 561, 515, 393 |
| Its sleeping ones are woken after, ms | 304, 277, 306 | 533, 409, 393 |
| It is ready after its restart, ms | 325, 367, 372 | 337, 385, 401 |
| And level, s | 6.0, 6.7, 6.7 | 5.7, 6.8, 7.2 |
| The busiest idle node's CPU, % | 1.1, 0.9, 0.9 | 1.4, 1.2, 1.3 |
| Its syncs a second | 1, 0, 0 | 7, 7, 7 |

Every audit passed. Under steady load the two cannot be told apart. Failover was slower in each pair of runs, but the same
measurement of 46962dc gave 291, 409 and 290 ms against 533, 350 and 544. Six kills of a later build, with three nodes at 3,000 writes/s on a shared
machine, gave 208 to 401 ms against 154 to 376, and the code shows no cause. An idle node now syncs, so that
[an old disk](../bugs/loss1-old-disk-votes-without-a-witness.md) looks old.

31ebb87 against d62e912 was measured in the same way, with a kill of all nodes added (`--phases steady/30s,kill/5s,kill-all,idle/20s`):

| | 31ebb87 | d62e912 |
|---|---|---|
| p50 at 15,000/s, ms | 21.5, 8.0, 10.5 | 10.3, 11.0, 13.8 |
| p99, ms | 98, 39, 52 | 43, 47, 54 |
| CPU for a write, µs | 278, 270, 274 | 274, 276, 280 |
| A killed node's busy databases write again after, ms | 410, 453, 248 | 286, 385, 467 |
| After a kill of all, the first write is acknowledged after, s | 1.6, 1.8, 1.9 | 2.4, 2.2, 2.3 |
| And every busy database has taken one after, s | 3.5, 3.3, 4.0 | 4.9, 3.8, 4.1 |
| The busiest idle node's CPU, % | 1.1, 1.1, 1.1 | 1.6, 1.4, 1.4 |
| Its syncs a second | 0, 0, 0 | 8, 7, 6 |

Every run held the rate and passed its audit. Failover cannot be told apart here, and a restart of all nodes takes about half a second longer.

And so was 31ebb87 against cc39e3a. Runs marked † were disturbed: the machine's host kept its CPUs waiting for 346 to 558 s in all, against under 2 s in the others.

| | 31ebb87 | cc39e3a |
|---|---|---|
| p50 at 15,000/s, ms | 13.6, 8.9, 33.0† | 9.8, 13.1†, 41.2† |
| p99, ms | 79, 42, 141† | 45, 62†, **174**† |
| CPU for a write, µs | 279, 272, 273† | 274, 279†, 281† |
| A killed node's busy databases write again after, ms | 351, 362, 531† | 236, **1,068**†, 477† |
| After a kill of all, the first write is acknowledged after, s | 1.5, 2.0, 2.5† | 2.2, 3.0†, 1.8† |
| And every busy database has taken one after, s | 4.3, 4.4, 5.0† | 3.4, 6.2†, 3.0† |
| The busiest idle node's CPU, % | 1.2, 1.2, 1.1† | 1.4, 1.8†, 1.5† |
| Its syncs a second | 0, 0, 0† | 7, 7†, 7† |

Every audit passed. The last run missed the p99 of 150 ms, and in each build the last run refused some writes under steady load. Only one run of cc39e3a was
undisturbed, so this shows no new cost, and rules out only a large one.

Not measured: later commits, reference nodes, full size, long runs, and
interactive transactions, whose every call now [waits for a majority](../bugs/access3-revoked-token-reads-in-its-transaction.md).

## Availability

The largest costs are these.

- Some restarts [wait for a missing machine](../bugs/loss1-old-disk-votes-without-a-witness.md), or for `flotilla node confirm`.
- A stop [waits to hear of the last commits](../bugs/wrong13-clean-stop-leaves-writes-out.md), and exits 75 if that was in vain.
- So does [a node that knows it is behind](../bugs/stop-while-catching-up-exits-0.md), as one often is on a full disk or just after a crash.
- Once the directory has been rescued, [every later rescue needs all nodes](../bugs/rescue-skips-a-silent-witness.md) to answer or be named as lost.
- [No rescue gives up a disk while any node is silent](../bugs/restored-node-is-down-during-a-rescue.md), in any cell, unless that node is named as lost.
- A rescue or removal that ends a node's wait [revokes all tokens of all databases](../bugs/rescue-that-ends-a-wait-undoes-revocations.md).
- The removal of a dead node, and a purge, [wait for two sound replicas that are level](../bugs/removal-trusts-one-sound-file.md).
- A power cut can [leave copies](../bugs/last-write-of-a-fork-is-overwritten.md), which must be purged before their node is removed.
- A node takes [4,096 connections for each GiB](../bugs/connections-with-a-token-kill-a-node.md): 12,288 on 3 GiB, where it took 32,768.
- `jsonb_extract()` and its like [parse their text anew at each call](../bugs/index-on-an-extracted-object.md). Many calls on one large text took over 20 times as long.
- Some SQL that could give a wrong answer is refused: [text that is not UTF-8](../bugs/text-that-is-not-utf8-is-changed.md) in a result, indexes on
  [JSONB](../bugs/jsonb-has-more-than-one-form.md), and imports whose [stored columns would change](../bugs/imported-stored-column-drifts.md).
- A write that was overwritten [ends as unknown](../bugs/wrong15-refused-write-after-a-rescue.md) while a replica is away, where it used to be refused.
- Large writes [wait for memory](../bugs/crash1-large-writes-at-once.md), and a database that [outruns its repair](../bugs/hang6-rebuild-outrun-by-writes.md) takes fewer.

## Formats

Frames between nodes, the groups' configurations and the topology have all changed. A node refuses the data directory and the peers of 31ebb87,
so a cluster is [carried over](../../CHANGELOG.md#from-a-build-with-other-formats) by export and import.
