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

## Details that the manual leaves out

These hold for 0.2.0.

### Usage

| Figure | Counts |
|---|---|
| `size` | The bytes of the file now. For a day, the most that was seen |
| `calls` | Requests that got a response from the database, SQL errors and replays of a key included, but no refusals. Requests that wait together on a WebSocket's stream may share one call |
| `rows_written` | Rows that the statements of those calls inserted, changed or deleted, also through triggers and in full-text indexes, even if they failed or were rolled back later. Those of `CREATE TABLE AS` count, and a row that replaces another counts once |
| `rows_returned` | Rows in their results |
| `cpu_seconds` | Processor time for decoding and running calls, at leaders and followers, also for those that failed. Replication, HTTP and migrations are not in it |

Days are those of UTC, and the last 90 are kept. A day without calls is not listed. Asking wakes no database. The console's look at a schema counts for nothing; its query box counts.

A call counts once, through restarts, moves, drains and changes of leader. Each node counts in memory, and saves its counts every minute, when it stops, and when you ask. They can fall short:

- A crash loses the last seconds of that node's counts, or up to a minute if its disk is lost. [Two failures at once](../bugs/usage-misses-calls.md) can miscount the calls in flight.
- `"silent_nodes"` in a report names the nodes that could not be asked just now.
- `"incomplete"` and `"incomplete_days"` mark the days on which a node crashed, stopped before it learned how its clients' writes had ended, or was emptied or removed without a drain. They appear once that node is back or removed.

Usage stays with a database through a restore or a rescue. An undeleted or later database of the name starts from nothing, and `flotilla db usage --deleted` has the earlier one's.
Usage is kept in the directory, and not in the backup. A recovery loses it, and a rescue of the directory may, so reports then call every day up to that one incomplete.
A part of the directory that passes 2 GiB, at some 30 million days of databases, drops its oldest days early.

Each result also has Hrana's `rows_written`, as above, `query_duration_ms`, which is in whole milliseconds if there are no rows, and `rows_read`. That is a lower bound:
the rows that full scans visited, or those returned if they are more. SQLite does not count the rows that it finds by a key.

### Long statements and open transactions

`flotilla query list` has every open transaction, a read-only one from its first statement on, and every call that has run for 0.1 s: the oldest 1,000, each with the first 2,000 bytes of its latest statement. A transaction keeps the id of its first call.
It never shows arguments, and shows values in the text only to an admin token. Text in double quotes counts as a value, except where only a name can stand, such as beside a dot or after `FROM`.

A cancelled call fails with `SQLITE_INTERRUPT`, and all of it is undone, with its transaction. A repeat under its idempotency key gets the same error, unless its token is read-only.
`query cancel` succeeds only once that is final. If a node or a link fails just then, it answers `OUTCOME_UNKNOWN`, and the call or its repeat may commit: list the queries again.
If a transaction was idle, its next call gets `NOT_APPLIED`. A call whose statements have all run, and that is being replicated, is no longer listed.

A statement that takes a second, or what `serve --slow-statement` says, is logged when it ends. Its values become `?`, and its comments are dropped:

    level=INFO msg="slow statement" node=n2 database=acme seconds=4.2 sql="SELECT * FROM lines WHERE memo LIKE ?"

A node logs at most 20 a second, and `unlogged` counts the rest.

### HTTP

- `GET /v1/databases/{name}/usage`. `{"name","size","calls","rows_written","rows_returned","cpu_seconds"}`. With `?from=2027-01-01&to=2027-01-31`, or either, only those days count, and `"days"` lists each with its `"day"`.
- `GET /v1/usage?from=&to=&after=&limit=`. `{"databases","next"}` with the same for all, by name. A page has up to 10,000, or 1,000 with days. `"incomplete"` and `"missing_cells"` say whose it lacks. `?deleted=true` lists the deleted ones, by id.
- `GET /v1/databases?sort=size`, `calls` or `cpu`. The same, the highest first, for today and yesterday unless `from` or `to` is given. Pass `next` as `after`. `"incomplete"` says that some sizes were not yet known.
- `GET /v1/databases?node=NAME`. The same for the databases on a node, by name.
