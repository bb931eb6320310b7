# The feed at its limits

**Problem.** Testers found that capture held, and that what was built on it did not. Most of their cases had one of three causes: a missing answer was taken for a good one, a bound counted
things and not bytes, or the mirror differed from its sources by design. Each has its file among the bugs. These are the choices that were not obvious.

## A full disk

A full disk takes no write that makes a file larger, and a deletion must still run. Its entry, or even a `reset` of 30 bytes, may need a new page.

| Option | Outcome |
|---|---|
| Trim the oldest entries, as 0.2.0 did | It loses commits that nobody has read |
| Let the feed grow into the reserve | The leader, the engine and each follower refuse growth. All would need an exception. Not built |
| Refuse a deletion whose reset does not fit | Built first. Single-row deletions were refused after one page of resets, and two tests failed that promise 500 and 200 of them |
| A spare page in every feed | It costs each database 4 KiB, and lasts for 130 resets. Not built |
| **Give the last reset a later time** | Chosen. A cursor has the time, so its reader gets that number again. Entries that are written on a full disk leave room for the first |

A node of 0.2.0 would call that `rewound`, so it waits for cluster version 5.

## Clocks

| Option | Outcome |
|---|---|
| Expire only if the reader's and the leader's clocks agree | Built first. It did nothing for a leader that trims, or that dates its commits in the past |
| A clock in the table that only monotonic time advances, as for keys | An idle database is never written, so its old values would never expire. Not built |
| Never date an entry before the last | One date in the future would stay for good. Not built |
| **The median of the cell's clocks, carried on by the monotonic one** | Chosen. A node uses its own while that is within 2 s of it |

## Types

A column's affinity converts what is stored, so it is safe only if every source's values have passed through the same one. INTEGER and NUMERIC count as one, and a `STRICT` table's `ANY` as none.

| Option | Outcome |
|---|---|
| The first database's type | It changes the others' values |
| `ALTER TABLE` for each column | SQLite reads the whole schema again each time: over a minute for 300 tables of 100 columns |
| Copy the table out and back, without any `ALTER` | Built first, for all changes. A copy stores a NULL for each column, so one tenant's empty table of 1,100 took the others' 2 MiB to 900 |
| **Edit `sqlite_schema` in place, and rebuild the user's indexes** | Chosen. A table is still copied if it has few rows, or loses a column. One that stops being REAL has its whole numbers written again, since they were stored as integers |

A type is taken away before the rows that need that. Giving it back and dropping columns can wait, and take a tenth of the time at most, since any tenant can ask for them again and again.

Rows that are written while one tenant keeps a table very wide still take a byte for each of its columns. A share of columns for each database was rejected: the first database of a wide migration would look the same.

## Holding up the others

More workers would only have moved the number of hanging databases at which all stop, and would all have read the cluster at once. So steps start 32 at a time, and one that has taken 150 ms no longer counts.
A step of the mirror that has its page keeps its place, or pages would pile up ahead of the one writer.

That writer is what is left. A database's rows must change in one transaction, and SQLite has one at a time. Comparing first helps a copy anew, but not the first copy of a large database.
A file for each database would end that, and would not be the one file that reports are run on.

## A setting for all

To refuse while any node is down would have made the command useless when it is needed. To wait until a silent node's knowledge is stale, as revocations do, works only for calls with tokens.
Asking its mates takes no clock: either one of them tells it, or none hears it, and then it has no majority. It learns of the version from their greeting when it returns.

## Leads

The tester of these fixes suspected the following, and had no case for them.

- A node that has missed a wider `--tables` might let a consumer pass over an idle database's new table. Only a page that is off is checked against the list's edition.
- A recovery counts as whole for good, so a name that a rescued directory lacks for a while would be posted as `deleted`.
- Two databases that share 1,990 columns are not evicted, and another's new column is refused.
- Eight hanging posts of pages over 4 MiB hold up other large ones. A commit of over 2 GiB in JSON stops its database's webhook.
- A column whose type is `""` is NUMERIC at its source, and has no affinity in the mirror.

## What it costs, and what was measured

All on three shared CPUs, with the nodes on them too.

| | Before | Now |
|---|---|---|
| The complete list, with 300,000 replicas on a node | Failed at 160,000 | 5.4 s, and 4.3 s the second time |
| A full feed of 256 MiB | Expired, it could not be read | All of it is read in 21 s, or skipped in 1 s. An export takes 2 s, and a restore 6 |
| The mirror's memory, when all rows of 40 databases change | 3,507 MiB | 176 MiB |
| Another's commit, while 150 webhooks hang | About 100 s | 0.6 s at most |
| The same in the mirror, while a tenant makes 300 tables | Over 60 s | 0.5 s, and 0.9 when it makes them all again |
| While 411 MiB are copied anew | 6 s, for 435 MB | 0.5 s |
| While they are copied for the first time | | 3.8 s |
| The mirror's CPU for 30,000 postings, three times in turn | 1.06, 1.03, 1.11 s | 1.40, 1.53, 1.27 s |
| A posting's CPU at its leader beyond that without the feed, twice in turn; too noisy to show a difference | 35, 16 µs | 11, 17 µs |

Month end held with the feed on and a mirror following, in one audited run. Three secure reference nodes took 9,000 writes a second, which loads each as 15,000 load five, on 240 busy firms of a fifth of the size.
Over 120 s p50 was 11 ms, p99 42, and 106 in the worst 10 s, while the host took 0.1%. The mirror had one CPU, copied the 600 databases in 27 s beside the load, and then lagged by under 0.1 s.
The minute before, in which the load began, the feed was turned on and the mirror copied, refused 32 calls and had a p99 of 213 ms in its worst 10 s. Five nodes at full size were not tried.
