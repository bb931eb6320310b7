# Beside a bucket that throttled, a regrouping never ended

Status: fixed

**Found by.** The tester of the archive.

**How it showed.** 400 writes were filed in over 4,000 logs, and an erasure waited for ever.

**Cause.** The first failure ended it, and the next attempt began again.

**Fix.** It goes on past failures, remembers what it has filed, and takes no further packs until it has ended.

**Test.** `backup.TestARepeatedRegroupingDoesOnlyWhatHasFailed`.

**Cost.** None.
