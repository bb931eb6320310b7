# The benchmark's method, in detail

What each shape sends, what the report's columns count, and how PostgreSQL is set up. [docs/internals/benchmark.md](../../docs/internals/benchmark.md) has the rules and the commands.

## Transactions

An ORM sends a posting as eight calls, each when the last has been answered: `BEGIN IMMEDIATE`, a read of the debit
account's balance, the five writes, and `COMMIT`. Each call goes to a random node, and none has an idempotency key.
Latency runs from when the first was due to the answer to the last. After a failure the generator sends `ROLLBACK`.
A transaction that fails before its `COMMIT` is sent counts as refused, whatever the failure, so the audit requires
it to be absent. When a node's connections are all in use, calls that continue a transaction get the next free one.

With `--transactions N` the busiest firm does N a second and gets no batches; the other firms share all of `--rate`.

A transaction costs the generator about 300 µs and a read 22, so give it a CPU for every 3,000 transactions or
40,000 reads a second, and watch `late p99`.

## Reports

Each report is one of four statements, equally likely, on a busy firm drawn without regard to its load.

| Report | Reads |
|---|---|
| Trial balance | Every line, summed by account |
| Profit by month | The lines of thirteen accounts, joined to their entries |
| Aged debtors | The lines of the second busiest account, joined to their entries |
| An account's ledger | All of one account's lines, for the latest 200 with their running balance |

At `--scale 1` they average 51 ms in stock SQLite, and the longest takes 1.2 s.
The seeded entries all have the same time, so an entry's invoice number stands for its date and its customer.
With `--deferred` a report is sent as `@libsql/client` sends it in a transaction: `BEGIN DEFERRED` and the statement
in one call, and `COMMIT` in another. A report has a minute to be answered. One that the server stops at its time
limit counts as refused. Each phase gives:

- the reports offered and served, their p50 and p99, and how many were refused and how soon;
- the p50 and p99 of the postings that were due while a report of their own firm was under way;
- the served reports' latency by kind, and by their length in stock SQLite: under 50 ms, up to 500, and longer.
  Each mean is compared with stock SQLite's (`reports` in the JSON).

The length is the CPU time of the audit's own run of that report on the same rows, in the same version of SQLite
with its own file layer and default cache (but Flotilla's allocator), on a file in the page cache. So the audit needs about as much CPU time as all the
served reports take in stock SQLite, and room in `--seeds` for one copy of a firm for each of the generator's CPUs.
`--phases one-report` runs each report three times on the largest firm, with no other load.

## Pages and reads

A page is ten balance reads of one firm, each sent to a random node when the last has been answered. Firms get
pages in proportion to their postings. A page fails with its first read that does, and each read is audited.

With `--load reads` there are no postings. `--rate`, the search and the table's rates and latencies are then those
of balance reads, and its costs "per write" are per read.

## A reference node's row

The report gains a row for each node in each phase, and the plot shows the busiest disk:

| Column | Is |
|---|---|
| `reads/s`, `writes/s`, `read MiB/s`, `written` | Means over the phase, as the kernel counts them for the device |
| `% of limit` | Reads and writes together, as a share of the limit on operations, or on bytes |
| `log's` | The part of that share that went to the blocks of the log's files. ext4's journal is not in it |
| `ms a read`, `a write` | The mean time that an operation took, including its wait for the limits |
| `peak memory MB` | The most that the node's processes had resident, sampled every 20 ms |
| `dirty MB` | The most of its page cache that was dirty or being written, sampled likewise. The kernel counts in batches, so both can be a few MB off |

The JSON has the same under each phase's `summary.machines`, and every second of it under `machines`.

## Reading a fault

- Each such phase gets a plot of its own beside the report. `scripts/digest.py` prints the same as text.
- Events fall on whole seconds. For each, the report says from which second on p99 held in every
  10 s window, and in every single second, until the next event.
- While a node is killed, paused, isolated or stalled, the requests sent *to it* are counted and
  audited, but left out of the latencies, even if it answers them once it is back.
- Failover time comes from extra postings, one every 100 ms to each busy database that the node
  led, until one is acknowledged. It can be up to 100 ms too high.
- Some of its sleeping databases are probed likewise from the moment of the fault, and others 3 s later.
- *Elections* are won in groups that had no leader. *Hand-overs*, by the balancer or by a node that is
  stopping or has a slow disk, are counted apart.
- `slow-sync` makes each sync of one node take 200 ms. `slow-disk` is far harsher: at five writes a
  second, shared with checkpoints, one sync of the log takes seconds.
- *Level* means that no replica is missing or catching up; files may still be replayed from the log after it. Leaders have 60 s
  from the return to be even, so a `wipe` that takes longer to be level reports that they were not. Its *ready* includes deleting the old data.
- `kill-all` is SIGKILL, which spares the page cache: it shows the time to recover, not what a power
  loss keeps. `power` and `power-all` cut off the disk too, so that only what it had begun to write is left.
  Their *ready* includes mounting it again, and ext4's recovery.
- `begin` waits 15 s for the firms to fall asleep, and `cold` stops all nodes with SIGTERM and starts them. Neither has a
  warm-up. On reference nodes both then empty the page caches, and the limits hold from the nodes' start.
- `cut` and `isolate` need root and nftables. `slow-disk` and `stall-disk` need root and a block device: they
  throttle the node's control group, which on a shared file system can delay the other nodes too.

## PostgreSQL

A transaction is eight round trips on the firm's connection. Reports use four more connections to each primary,
so that no posting waits behind one, and are refused if none comes free within a second. They too are checked
against stock SQLite. Whatever the scale, each of the fifteen servers starts with 1 GB of WAL segments to recycle,
unless `--set max_wal_size=...` allows fewer.

It takes every `--shape` but `cold` and `zoned`, `--reference` and the flags for memory and disks. Each node's three servers then share
that memory and disk, and the report has the same rows, with `pg_wal` as the log. Each server gets a sixth of
the memory as `shared_buffers`, and a ninth of the disk as `max_wal_size`, which decides how often it makes a
checkpoint; `--set` overrides them. At full size this needs 111 GiB to be available.
