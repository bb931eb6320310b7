# Measurements

Runs and checks, each with its commit and method. [docs/performance.md](../../docs/performance.md) has the figures that hold now.

- [record-after-the-fixes.md](record-after-the-fixes.md): what clients sent and got through faults, after the last fix.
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
- [interactive-rate.md](interactive-rate.md): what bounds interactive transactions.
- [cost-of-a-write.md](cost-of-a-write.md): where a write's CPU goes, and timing a microsecond on a busy machine.
- [cost-of-an-entry.md](cost-of-an-entry.md): the engine, Raft and the log when every database is busy.
- [five-slower-machines.md](five-slower-machines.md): month end, a kill and a pause on separate machines.
- [earlier-performance.md](earlier-performance.md): the runs of earlier versions, PostgreSQL's among them.
- [independent-check.md](independent-check.md): every promise, checked from outside.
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
