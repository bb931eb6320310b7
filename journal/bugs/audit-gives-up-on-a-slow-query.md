# The benchmark's audit fails a sound database whose query ran out of time

Status: fixed

**Found by.** A tester of the fix for [slow disks](hang5-slow-disk-stops-all-writes.md).

**How it showed.** After [two runs on slow disks](slow-disks-still-bring-elections.md#measurements), on CPUs that other programs shared, the audit failed
on three large firms with `SQLITE_INTERRUPT`.

**Cause.** The generator's. The audit's queries read up to 200,000 rows, so they have the lowest priority, and the server ends a call after 30 s.
That answer is [true and changes nothing](../measurements/limits.md), but the audit took it for a discrepancy. What the queries waited for was not recorded.

**Fix.** The audit repeats such a query, as it does one that is refused, for two minutes. A firm that has not answered by then still fails it.
The statements of the `neighbours` phases are not repeated.

**Test.** `driver.TestTheAuditRepeatsAQueryThatRanOutOfTimeButNotForEver`.

**Cost.** A firm that never answers holds up the audit for about two minutes longer.
