# Usage missed rows, and did not say so

Status: fixed

**Found by.** The tester of access. The last two cases were known issues.

**How it showed.** Four cases:

- `usage-misses-committed-rows`: `INSERT OR FAIL` and `CREATE TABLE AS` each stored 1,000 rows and counted none.
- `rescue-loses-the-last-minute-of-usage`: 200 rows counted for nothing.
- `crash-loses-usage-without-a-word`: so did 500.
- `usage-misses-rows-after-a-cut-and-a-restart`: a few were missing, without a crash.

**Cause.** Rows were counted only for statements that succeeded, by SQLite's count of changes. A tally that came after a rescue went to the old group. Nothing recorded that counts had been in memory.

**Fix.** The connection counts a statement's rows as it is released, and those of a table that it fills. A late tally goes to the group's heir. That alone left the case as it was: a report asked only for the new group's tallies, and now has the old one's written too.

The last two are still not exact, but the report now says so. A node keeps a file for each day whose counts are in memory, and a start that finds one marks the day in the directory. So does a stop with writes of its own clients whose outcome is unknown.
To be exact, the counts would have to be in each group's log, and every read would become a write. If the disk is lost too, the node's mates mark the day.
See [what stays open](crash-loses-usage.md).

**Test.** `database.TestUsageCountsEveryRowThatIsStored`, `directory.TestUsageCountsOnceAndFollowsARescueButNoNamesake`, `tenants.TestUsageSaysThatACrashHasLostCounts` and `TestUsageSaysSoTooIfTheDiskIsLost`.

**Cost.** `CREATE TABLE AS` scans its table once more. A mark covers all databases, whichever the node led.
