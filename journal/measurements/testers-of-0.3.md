# What the testers of 0.3 found, what held, and what they suspect

Each tester was a language model that had written none of the code. It ran unchanged nodes as processes, on two to five CPUs of one crowded machine.
The finds have their pages in [bugs/](../bugs/README.md). This page keeps the rest: the counts, and the leads that nobody has followed.

## On 0.2

| Part | Finds | What held |
|---|---|---|
| The core, with wrong and suspended clocks | 5, each needing such a clock | No write lost or doubled and no stale read in 64,500 writes beside clocks from 1970 to 20 hours ahead, 967,000 in shared transactions, and 134 staged transactions of 240 MB, of which only 34 were acknowledged |
| libSQL's clients, the console, TLS | 13 | 152,843 calls through 256 faults, directly, behind HAProxy and nginx, and in Chromium. 470 renewals of the certificate |
| Rescues, upgrades and full disks, with the feed on | 12 | 185,000 writes in 200 rounds. Its checker excused lost writes in most rounds with a rescue or a restore |

## On the work for speed and against overload

| Part | Finds | What held |
|---|---|---|
| Admission and the clients' budget | 4, all new refusals or waits | Three audited bursts of about 28,000 operations through all three clients, with faults, two of them behind nginx; a flood of 86,115 |
| Kept pages, the log, refills, the port | 1, also in the older build | 75,000 writes and 1,000 wakes against SQLite models, through kills, wipes, power losses, full disks and rot; 17,533 fragmented requests over TLS |
| Backup | 1, also in the older build | Six runs with faults: every export, fork and recovery that exited 0 was exact. About 35 erasures left nothing, and about 100 snapshots of the bucket had what the lag promised |

None ran at full size, and the fixes for their finds have had no tester. Their leads:

- On full disks a database with a feed answers `SQLITE_FULL`, where the guarantees say `NOT_APPLIED`, and the recorder's judge rejects that.
- One run with reboots, wipes and full disks ended with five listed gaps in the backup. Four restores were refused, three of them soon after a loss of power.
- Packs that have been uploaded count against the spool, so an outage of the bucket may get only three eighths of its room.
- Repeating an import restores a size limit that has since been set to 0.
- A sleeping leader's kept pages are counted without the tables that a large write has left.
- One tenant's flood of reports had 2 of 7 of a neighbour's reads of 150 ms refused, against none before.
- In a new cluster of five, pause one node for 2.5 s and then cut two others off: the root stayed down, waiting for witnesses, although three nodes were connected.
- Not tried: `Expect` over TLS, stock clients and mixed versions under overload, and faults while the log fills a segment or a base is saved slowly.

## On the fixes

| Part | Finds | What held |
|---|---|---|
| Our clients, keys and tokens | 22 | 59,000 calls through 178 kills and pauses and a lossy relay, also with old clients, old nodes and an upgrade |
| Backup and migrations | 21 | 930 recoveries from versitygw with objects deleted or changed gave one wrong exit 0: a deletion's end, marker and mark lost together |
| The feed and full disks | 7, all in the mirror | 21,768 random statements against the mirror; 37,592 rows through the feed under faults; 74,368 writes on full disks |
| The engine, and the guards of libSQL's clients | 8, all in the guards | 403,419 operations in eight records with restored, emptied and full disks. Each had one seed and under 100 s of faults, which is thin. Writes that cancel out left 0 of 2,515 balances wrong, where 0.2 left 13 of 2,533 |

Many of these finds were new with the fixes. One fix corrupted the mirror's file, and another took a recovery's check of its time away. So a fix that no second model has tried to break should not be trusted.

## The earlier cases

The 191 cases of earlier releases ran once, at 6660e5bb or just after. 174 are gone as they stand, and six more once their commands were adapted. One needs Hrana 1 and a file that nodes no longer keep.
Ten show, as they did at 0.2: seven known issues, two refusals that may stay, and one that forks on three nodes with one dead.

## Leads

These were seen once or only read, and have no case. [The server](server-leads.md), [the archive](../decisions/archive-record.md) and [the feed](../decisions/feed-at-its-limits.md) have more.

**Clocks**

- A new or imported database's migrations go by a reading up to 250 ms old (`migrate/arrival.go`).
- Archives are ordered by their starters' clocks, so skew could hide a later one's revocations. A node whose clock is behind the archive's start reports no lag.
- With over 1,000 revoked tokens, one revocation at a node whose clock is far ahead may end good tokens everywhere.
- Usage under a wrong clock goes to a wrong day, and the right one is not marked.

**Backup**

- Under full disks and power losses, one database's last saved state stood still for 100 s, and `backup export` was refused three times.
- A roll-back of the bucket, with a restart in the same second, once gave a wrong exit 0. That was before the last fix of the coverage, and was not tried again.
- A successor whose backup began while the old cluster still ran may count as a rehearsal, so that its restrictions are ignored.
- A hold that is released while backup is off may come back. A restore may not carry the counter of a table that was renamed since.
- A repeated recovery makes again a database that this cluster has erased. It exits 3, but does not say why.
- `backup export` fails at any one broken download.
- A fork and an undelete, early in a first migration and beside wrong clocks, were refused as if they had been imported.

**The feed**

- A node that has missed a wider `--tables` might let an idle database go without its new table. Three tries did not show it.
- `feed off --all` does not wait for a transaction on a database that has no feed's table yet.
- After a recovery, a name that a rescued directory lacks for a while might be posted as `deleted`.
- Eight hanging posts of large pages hold all of the sender's places for those.
- A fork of a database that `feed off` exempts is recorded.

**Clients**

- `PRAGMA user_version` inside `retry` is applied though a later error says "not applied".
- An outer `withKey` says "not applied" after an inner one has committed.
- With two databases under one key, work that changes nothing spends it only in the last.
- Four `BEGIN`s that a proxy swallows hold up a process's transactions on that database until their timeout.
- With a stock client, a statement that also calls `changes()` can store a `last_insert_rowid()` of 0 behind an upsert that updates, or an ignored insert. The guard spares such statements, so as not to refuse sound ones.
- The native package's `LIMIT -1, 2` is still swapped in a write. The stock Go driver ends a `--` comment at a lone carriage return, and a `DELETE` so lost its `WHERE`.
- An `ON` that SQLite ignores within a transaction still clears the note of a missed `OFF`.
- The stock Go driver stores a nil `[]byte` as an empty blob, where a file has NULL.
- On a socket with 512 requests in flight, or a pong that takes over 1 s, a script without `COMMIT` might succeed.
- Reloading the console forgets `PRAGMA foreign_keys = OFF` in silence.

**Disks and operations**

- After a refused staged write, two nodes once kept 130 MB for over 30 s.
- Beside a dead node, `node remove` of another that had no replicas did not end in three minutes.
- A drained node refuses to found a group, so a rescue whose best copy is set aside there may fail.
- When a node joins three that are nearly full, `node remove` was accepted and then stalled.
- A renewed certificate without its intermediate is taken, and new connections fail until the file is whole.
- At version 3, with nodes of 0.2 and 0.3, `cluster upgrade` raises the version to 4, where its help says that it changes nothing.

## Not tried

Staging beyond 1 GiB or beside a rescue; wrong clocks with cells or mixed builds; the console's actions, and the console under faults; Deno and DBeaver; our clients' fixes over TLS, with several cells or through a power loss;
the feed's fixes with cells; the new shares of connections and open databases; the brief's full size.
