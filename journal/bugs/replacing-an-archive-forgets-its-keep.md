# Replacing an archive cut the history from 90 days to 30

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** After `backup stop` and `backup start`, the status said 30d.

**Cause.** A stop cleared the whole setting.

**Fix.** It keeps the retention, and a recovery takes it over. So it does the cluster's version, and refuses a cluster whose own is lower, which the same tester found to hide commits from the feed.

**Test.** `TestAStartAfterAStopKeepsTheRetention` in `test/backup`.

**Cost.** None.
