# Seeing and stopping a tenant

**The problem.** In a trial with 6,000 firms, one firm's query held three nodes' CPUs, and no list, metric or log named it. There was also nothing to bill from but size.

## Where usage is kept

| Option | Verdict |
|---|---|
| A row in the tenant's database | Not built. Every read would become a write, followers could not count, and a list would wake the fleet |
| A metric for each database | Not built. A million series, which start again with each process |
| Nodes add their increments to the directory | Not built. A repeat after a lost answer counts twice |
| **Nodes write their own totals to the directory**, by day, and the larger wins | Repeats, late writes and a split's copies are all harmless, and a new leader needs no hand-over |

A crash loses up to a minute of one node's counts. A stop of all nodes together finds no directory to write to, so what is left goes into `usage.json`.
Through 185 stops of whole clusters of three and five, together or one by one, each of 1,110 calls was counted exactly once.

The table's key begins with the day, so a minute's writes are neighbours. Old days are dropped by counting the days that have rows. By date, one clock that was a year ahead would have erased all bills.
A split copies the table before it stops answering for its names, and then only the last two days again.

## What it costs

Shares of a CPU profile of `database.BenchmarkPosting/round=40`, 432,000 postings of the leader's work alone. The machine was heavily loaded, so that a posting took 68 µs in the first run and 79 µs in the second.
Timing old and new alternately showed nothing there: 68, 73 and 70 µs before, and 58, 59 and 79 µs with the first version.

| µs a posting | The thread's clock after every turn | Only after turns of over 300 µs |
|---|---|---|
| Usage: processor time, calls and rows | 1.0 | 0.35 |
| Showing the call and its statement to operators | 0.3 | 0.45 |
| Hrana's three fields: a clock, a counter of SQLite's, and the text | 0.85 | 0.9 |

The plan had assumed 0.3 µs for a reading of the thread's clock, spread over the calls of a turn. It took about 1 µs here, and at month end a turn has hardly more than one call.
A short turn is now charged its time by the ordinary clock. If it was preempted, that overcharges it by under 300 µs.

Three later profiles, of 332,000 postings each at 68 to 73 µs, gave 0.78, 0.66 and 0.51 µs a posting for usage together with the clock that ends a statement.
Keeping a forwarded call's bill [for a verdict](../bugs/usage-misses-calls.md) adds 0.03 µs (`billing.BenchmarkAnswered`). The minute's write to the directory is in neither.

The three fields add 52 bytes to each statement's result, and results are stored under idempotency keys. So they became part of the phrases that abbreviate those, and a statement without rows
reports whole milliseconds, which is nearly always 0. Deltas stayed at about 600 bytes a posting.

SQLite has no count of rows read. Its scan status has one, which in an earlier experiment cost 7 µs a posting and doubled the time of reports. `rows_read` uses the steps of full scans, which SQLite counts anyway, and which are what gives a runaway away.

## Ranking

An index on each measure would be rewritten every minute for a question that is asked a few times a day. So each shard reads all of its names, on a snapshot, and returns its best.
With a million active databases in one shard, that took 0.9 s by size and 1.2 s by CPU (`directory.TestAShardRanksAMillionDatabases`, two cores of the same machine).

With 6,000 databases on three nodes that shared two cores, the first ten by size or CPU took 0.02 to 0.07 s, and the usage of all 0.24 s. No more than two replicas at a node were awake afterwards.
After a call to each of the 6,000, the same ranking, which first has their tallies written, took 0.19 s.

No node lists its replicas for this. It reports the sizes of the databases that had a call, and a ranking asks for those that the directory lacks.

## Cancelling

A call shows itself in its executor, under a lock that only an operator ever contends for. A cancelled call is undone whole, even if it had finished by then, so a 200 means that nothing of it commits.
At first an idle transaction was cancelled as its database's last turn had left it, which gave a 200 for one that the running turn had just committed. Now its client and the operator race for one word.
Its error is recorded under its key, or a client's retry would start the runaway again. A suspension's refusal is not recorded, so the same key works after it.

## Where a suspension is kept

| Option | Verdict |
|---|---|
| A list in the topology, like revoked tokens | Not built. Every node would hold every unpaid account, and a cell could not suspend without the root |
| A row in the database | Not built. Writing it would wait behind the very statement that is to be stopped, and a restore would undo it |
| **The group's settings** | Binds each later leader at once, and goes into backups and rescues like the size limit. It needs a new format, and so the cluster's second version |

A refused call gets `NOT_APPLIED`, and no code of its own. That is the one refusal for which streams, batons and the stock clients' workarounds are known to leave no gap in a transaction.
