# A small log filled up for good with its replicas' own records

Status: fixed

**Found by.** The tester of the core.

**How it showed.** With `--log-limit 2MiB` and some 2,100 empty databases, an idle cluster took no write and no deletion.

**Cause.** Each replica's base record moves forward for ever, and nothing is trimmed below twice their size. The limit ignored that.

**Fix.** The least limit, which was eight files, now also has four times those records. To refuse new replicas would not have freed a cluster that is in this state already.

**Test.** `raftlog.TestBasesNeverFillTheLog`.

**Cost.** A log may take about 1 KB for each replica, whatever its limit.
