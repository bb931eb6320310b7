# The benchmark: a generator that does not flatter, and an audit that scales

The rules are in `docs/internals/benchmark.md`. These are the decisions behind the program.

## An audit of tens of millions of postings

Ten minutes at 40,000/s are 24 million postings. A set of their refs would be gigabytes of pointers
in the process that must not pause. So a posting is a pure function of its firm's key and a sequence
number, and its UUID hides that number: the history is 12 bytes a posting, without pointers, and the
audit regenerates each stored row from its ref and compares.

Checking reads looked like a job for a general linearizability checker. It is not: entry ids give
the order in which the database applied the postings, so there is nothing to search. A read is right
if its value is among the balances between two positions in that order, found by binary search.

The audit asks nothing before the run, since that would wake every database. Opening balances are
computed from the seed. Rows come back as one `group_concat` string per 10,000, from sequential
scans, which also run on PostgreSQL. Such scans never read an index, so one busy database in fifty
also gets `integrity_check`.

Measured: 2.55 million postings in 2,000 databases, after eight kinds of fault, in 13 s. Wrong
guess: that rows would be the cost. 1,000 nearly empty databases still took 5 s, 24 at a time,
for the round trips of `verify`. Quiet databases are now audited up to 256 at a time.

Generators share out *firms*, not requests. Each then knows the whole history of its databases and
audits them alone, and merging is adding histograms. Sharing out requests would have meant merging
histories across clocks.

## The generator

A connection's goroutine is always reading, and whoever takes the connection from the pool writes
the request. That saves a hand-over per request. It also notices at once when a node closes an idle
connection; otherwise every pooled connection to a restarted node would turn one request into an
unknown outcome that no real client would see.

Against a server with canned answers, parsing the Hrana response was 34% of the generator's profile
and system calls 36%. Acknowledgements differ only in their digits, so most are now compared with
the last one parsed. On one CPU, shared with other work, that took it from 13,000–16,000 writes/s to
about 23,000. Before that change, five CPUs offered 60,000/s with a lateness p99 of 1.7 ms, and
topped out near 110,000/s; they too were shared. Lateness does not fall below about 1 ms, the grain
of Go's timers, and is part of every latency. The one-client phase is closed loop and free of it.

## Set-up

Busy firms come in 16 sizes, and those of one size import the same file, built once through
`internal/sqlite` with its indexes in place and then cached (0.9 GB). During import and audit the
nodes borrow the generator's CPUs. The full 8.2 GB in 6,000 databases took 42 s on nine shared CPUs
and tmpfs; `--keep` skips it.

## Faults from outside

The server has no fault switches, and a proxy between nodes would tax the measured path. Links are
cut with nftables. All nodes have one loopback address, so each runs under a group id of its own,
by which a rule tells their sockets apart. Disks are slowed by throttling the node's control group;
restarting it with `--slow-sync` would have taken its leaders away before the fault began.

The first limit on open files was set after the start, with `prlimit`. That needs a privilege once
the group ids differ, and the node may already have sized itself. It is now set before `exec`.

The least busy firm posts six times a second, too seldom to time a 500 ms failover, hence the extra
probing postings.

## PostgreSQL

Its settings come from earlier trials of this workload on small tables: one batch of prepared
statements per posting, 40 connections per primary with each firm kept on one, generic plans,
`commit_delay = 2000`, standbys that take no queries, `fsync` and `synchronous_commit` on. Its
tables are analysed and vacuumed, and firms are dealt to shards by load.

A first comparison was unfair to it: its steps of 12 s all fell just after a checkpoint, when the
first change to each page logs the whole page, and it wrote 27 to 208 kB per posting. It now has
2 GB of shared buffers per instance, in huge pages if any are reserved, no background writer, 1 GB
of recycled WAL segments, and 30 minutes or 16 GB between checkpoints and autovacuum's visits. Give
it `--warm-up 40s` too. A run then pays for no checkpoint or vacuum, which flatters it.
`--set` tries others.

## Details that the manual leaves out

These hold for 0.2.0.

### The workload's tables

accounts(id INTEGER PRIMARY KEY, code, name, balance)        -- 200 rows, Zipf(1.2) use
      entries (id INTEGER PRIMARY KEY, ref UNIQUE, posted_at, memo) -- ref: a random UUID
      lines   (id INTEGER PRIMARY KEY, entry_id, account_id, amount)
                                                      -- indexes (account_id, id) and (entry_id)

### PostgreSQL

It is given the easier job. Its client sends each firm's requests straight to the right primary, on
one connection, as prepared statements in the binary protocol. It stores no idempotency keys, and
the audit waits for its standbys to replay the log but does not compare them. Its rows take about
twice the disk, and it reports CPU and disk bytes but no memory or syncs.

It takes every `--shape` but `cold` and `zoned`, and `--reference`, which at full size needs 111 GiB. `--set` overrides [its settings](../measurements/benchmark-method.md#postgresql).
