# Measurements

Runs and checks, each with its commit and method. [docs/performance.md](../../docs/performance.md) has the figures that hold now.

- [overloads-that-end.md](overloads-that-end.md): each kind of load in a burst, through an outage and as one tenant's flood.
- [robbed-cores.md](robbed-cores.md): where month end's time goes when a quarter of each core is taken away.
- [five-machines-of-0.3.md](five-machines-of-0.3.md): a sudden start, a kill and a refill on five rented machines, after that work.
- [testers-of-0.3.md](testers-of-0.3.md): what the testers of 0.3 saw hold, and their leads.
- [changed-tests-of-0.3.md](changed-tests-of-0.3.md): whether the tests that 0.3 has changed are as strict as before.
- [server-leads.md](server-leads.md): leads in the server that nobody has followed.
- [where-the-time-goes.md](where-the-time-goes.md): month end at full size beside its limit, by phase, node and kind of work.
- [long-runs-of-0.2.md](long-runs-of-0.2.md): ten minutes at 30,000 a second and twenty at 15,000, with backup, beside the time that the host took.
- [comparisons-of-0.2.md](comparisons-of-0.2.md): 0.2 against PostgreSQL and against 0.1, in alternating runs.
- [rented-machines-again.md](rented-machines-again.md): the cheaper write and the shorter silence, on five rented machines.
- [rented-machines-third.md](rented-machines-third.md): the same after the work on starts and overload, on crowded hosts.
- [five-large-machines.md](five-large-machines.md): 60,000 firms on five machines of eight cores, what ends first there, and why a hundred did not follow.
- [faults-again.md](faults-again.md): an early kill, a second one, full cores, the wide shape, a power loss and refills, with a plot for each.
- [cheaper-write-checked.md](cheaper-write-checked.md): attempts to break series, shared transactions, steady replicas and kept pages, and whether changed tests are as strict as before.
- [pasts-checked.md](pasts-checked.md): attempts to break migrations, imports and the start of an old cluster.
- [starts-and-stops-checked.md](starts-and-stops-checked.md): the narrower start and `cluster stop`, and whether their tests are as strict as before.
- [clients-checked.md](clients-checked.md): attempts to break the TypeScript and Python clients, the service token and the stateless routes.
- [feed-checked.md](feed-checked.md): attempts to break the change feed and its consumers.
- [go-client-checked.md](go-client-checked.md): attempts to break the Go client and the keys, and the writes that went to another cluster.
- [last-record-of-0.2.md](last-record-of-0.2.md): what clients sent and got after the last fix of 0.2, with rescues, recoveries and a failing bucket.
- [promises-of-0.2.md](promises-of-0.2.md): every promise, and what the record of all three clients, shared transactions and the feed says of it.
- [record-before-0.2.md](record-before-0.2.md): what clients, the Go client among them, sent and got through faults and upgrades.
- [record-after-the-fixes.md](record-after-the-fixes.md): what clients sent and got through faults, after the last fix.
- [one-writer-checked.md](one-writer-checked.md): clones, slow buckets and repeated revocations, tried against the archive's one writer.
- [first-cases-again.md](first-cases-again.md): which of the first reproductions still show their bugs.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): month end after the fixes, against 0.1.0.
- [wide-overload.md](wide-overload.md): overload with all databases busy, on roomy disks and on those that fill.
- [failures-at-month-end.md](failures-at-month-end.md): each fault against its bar, the cause of each spike, and a follower that is cheap to promote.
- [twice-the-rush.md](twice-the-rush.md): 30,000/s, a kill and a pause, against d1d15c9.
- [faults-at-the-release.md](faults-at-the-release.md): each fault once more, why a takeover is slow at full size, and overload that lasts.
- [bars-at-full-size.md](bars-at-full-size.md): the bars for speed and faults, at full size on a quiet machine.
- [twenty-minutes.md](twenty-minutes.md): month end at full size, secure and with backup.
- [first-two-minutes.md](first-two-minutes.md): why month end is slow straight after an import.
- [a-hundred-machines.md](a-hundred-machines.md): whether a hundred machines keep the rate per node of five.
- [a-thousand-machines.md](a-thousand-machines.md): why they were not run, and a rehearsal on fifteen.
- [posting-cost.md](posting-cost.md): what one write costs its leader.
- [benchmark-method.md](benchmark-method.md): what each shape sends, and what each figure counts.
- [executor-cost.md](executor-cost.md): what a call costs around SQLite.
- [counting-a-write.md](counting-a-write.md): the crossings, statements and pages of a write, and why no design removes a fifth.
- [leaders-turn.md](leaders-turn.md): what made the turn cheaper, and what did not.
- [interactive-rate.md](interactive-rate.md): what bounds interactive transactions.
- [cost-of-a-write.md](cost-of-a-write.md): where a write's CPU goes, and timing a microsecond on a busy machine.
- [cost-of-an-entry.md](cost-of-an-entry.md): the engine, Raft and the log when every database is busy.
- [five-slower-machines.md](five-slower-machines.md): month end, a kill and a pause on separate machines.
- [earlier-performance.md](earlier-performance.md): the runs of earlier versions, PostgreSQL's among them.
- [independent-check.md](independent-check.md): every promise, checked from outside.
- [stock-clients-checked.md](stock-clients-checked.md): the refusals for stock clients, and the table of options, checked.
- [break-in.md](break-in.md): attacks made from the documents alone, and the few that worked.
- [old-disks.md](old-disks.md): 433 block-level restores, and the other bars for old disks.
- [separate-machines.md](separate-machines.md): what showed only with a machine to each node.
- [promises.md](promises.md): the fixed list of promises, and [what checks of it found](promises-checked.md), also [of the newest](promises-checked-again.md).
- [promises-of-0.1.md](promises-of-0.1.md): the promises of 0.1, and the last check of them.
- [limits.md](limits.md): limits that break no promise.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes below cost in all.
- [cost-of-keepers.md](cost-of-keepers.md): what those since d1d15c9 cost at month end.
- [backup-checked.md](backup-checked.md): backup, checked from outside.
- [release-comparisons.md](release-comparisons.md): the release against PostgreSQL, d1d15c9 and the baseline, and the settings tried for PostgreSQL.
- [history-checked.md](history-checked.md): full disks, slow buckets, dry runs and usage, checked by someone who wrote none of the fixes.
