# Keeping a key for a day

**Problem.** A key went with its result after ten minutes, and [a later repeat was applied again](../bugs/late-repeat-is-applied-again.md). We now promise
24 hours. A busy firm makes 200 writes a second, half of them with a key: 8.6 million keys a day. Nearly every lookup is of a new key, and misses.

A trial kept eight bytes of each expired key's hash in rows that it only appended, and loaded them all at the first keyed call of a leadership. On three
processes that closed the bug. But for this firm it would hold 69 MB in the leader, and read and sort them after every failover. Raising `--key-lifetime` to a day would
take 600 MB of the file and 280 MB of memory. Both figures are computed.

## Layouts

Keys still begin as [appended rows](idempotency-keys.md). When those expire, a batch at a time, their fingerprints go elsewhere. `BenchmarkLayouts` fed each layout
for a day and measured twelve hours more, in memory and with SQLite's cache emptied before each lookup. Commit eb5ccf7 has it with the losers, and the commit that added this
file removed it. Dirty pages are counted once in two minutes, as a checkpoint writes them. One run each, on a shared machine, so the times are rough. The counts are exact.

| At 100 keys a second | Pages dirtied by a key | Pages read by a miss | µs for a miss | µs to add | Bytes stored |
|---|---|---|---|---|---|
| One index by hash, without expiry | 0.95 | 4 | 3.3 | 4.8 | 15.5 |
| An index for each six hours | 0.31 | 16 | 10.2 | 3.4 | 19.4 |
| An index for each hour | 0.06 | 76 | 54.2 | 2.8 | 16.2 |
| **Buffer tree, 32 children** | 0.18 | 9.6 | 6.4 | 1.3 | 16.1 |
| Buffer tree, 16 children | 0.09 | 8.9 | 9.8 | 1.1 | 16.6 |
| Buffer tree, 64 children | 0.21 | 7.9 | 5.9 | 2.8 | 14.7 |

| At one key a second | | | | | |
|---|---|---|---|---|---|
| One index by hash, without expiry | 0.95 | 4 | 2.2 | 3.6 | 15.6 |
| An index for each six hours | 0.32 | 11 | 5.5 | 2.1 | 19.8 |
| An index for each hour | 0.07 | 51 | 22.9 | 1.6 | 17.6 |
| **Buffer tree, 32 children** | 0.13 | 4 | 3.0 | 1.2 | 15.2 |
| Buffer tree, 16 children | 0.11 | 5 | 5.7 | 1.8 | 19.7 |
| Buffer tree, 64 children | 0.21 | 4 | 4.2 | 2.8 | 15.6 |

One index dirties a page for each key, on three replicas: 88 MB/s at month end. Generations trade that for lookups. The tree is near the best of both
columns. Sixteen children would suit the busiest firms better, but most of month end's keys belong to firms near one a second, and there 32 save a level.

Two more were weighed on paper. Sorted runs need a filter for each to make a miss cheap, and filters grow with the keys. One sorted table, merged with each ten minutes'
keys, has one probe, but rewrites itself 144 times a day: 0.3 pages a key or more.

Emptying every node that is full would come in waves, since siblings fill together: a thousand rows in one call. So a visit empties only the fullest child. That needs no
queue that a failover could lose, and spreads the siblings' sizes by itself. In a busy day and a half no call wrote more than 105 pages.

## What it costs

`BenchmarkKeyedWrites` is the leader's side of a one-row keyed update, where each write also retires an earlier key. Three runs each, on three CPUs of a shared machine.
The first two rows alternated. The others ran earlier, on SQLite 3.55.

| | CPU, µs | Bytes replicated | First write at a new leader |
|---|---|---|---|
| Before | 30, 36, 30 | 150 | 1.0 to 1.3 ms, 42 KB allocated |
| After, from an empty table | 42, 40, 41 | 199 | 1.0 to 1.6 ms, 58 to 76 KB |
| After a day at one a second, 1.2 MB | 36, 52, 39 | 217 to 224 | 1.6 to 2.2 ms, 55 KB |
| After a day at 100 a second, 139 MB | 70, 61, 59 | 532 to 539 | 1.4 to 1.7 ms, 53 to 75 KB |

So a keyed write costs about 10 µs more, and 30 at the busiest firm. The leader keeps one row of the tree, 4 KB at most. The file was in the kernel's cache. Where it is not,
a lookup reads a page or two from the disk. The month-end benchmark was not run for long enough to show any of this.

**Collisions.** A fingerprint has 72 bits. At 17 million keys a new one meets its double once in 3·10¹⁴ calls. A cluster that takes 7,500 keys a second all day, all at such
firms, refuses one good call in 1,200 years. With the trial's 64 bits it would be one in five years.

## A filter

At full size, expiry added about 2 µs to the average write, and the lookup was most of that. So a leader fills Bloom filters of the fingerprints, and reads the table only for a key that they pass.

| Option | |
|---|---|
| Load them at the first keyed call | A failover would wait, as in the trial above |
| One filter, built anew whenever it is full | Each time, lookups would go without it for minutes |
| **Up to four, each four times the last. One lookup in sixteen reads four more rows** | Chosen. Entries move only to rows with higher ids, so one pass in that order misses none |

They take 12 KiB at first, and 1 MiB for 650,000 keys. That is under two hours of the busiest firm, and five of an average one at 30,000 writes a second. Beyond it they are dropped, and a lookup costs what it did.
While keys expire, the leader's turn takes [3 to 8% less](../measurements/leaders-turn.md#a-second-search-from-dde3e70a).

## Clocks

Keys are forgotten by the table's own clock, which only monotonic time advances, so no clock that jumps ends their protection. That clock does not know how long a database
was idle across a restart or a failover. For keys that errs on the safe side. For results it does not: they can hold deleted rows. So each row now has the wall clock too, six bytes, and a result
is withheld if either says that it is too old. A clock that is ahead then costs a repeat its result, but changes nothing in the file.

## Results

After a keyed `DELETE … RETURNING`, any token could read the row in `libsql_flotilla_keys`. As in a trial, that column now reads as NULL. Two holes were left to close. Statements are
cached by their text, so a tenant could have got the leader's own, or given the leader one that reads NULL. And migrations have the leader's access, and run a tenant's views.
So the privilege is a third one, which only the key table has, and a statement that was denied it is never cached.

An idle database keeps its last rows, and exported them for ever. To delete them before each export would need a write, which a full disk or an open transaction refuses. So the export overwrites
expired results in its own copy. It keeps the rows, and so the keys.
