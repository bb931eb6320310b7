# The demo took more disk than the README said

Status: fixed

**Found by.** The tester who followed the documents as a new user.

**How it showed.** Its directory reached 3.2 GB, where the README said 2.

**Cause.** Not traced. The logs of five idle nodes alone take 1.7 GB.

**Fix.** The README says 4 GB.

**Test.** None in the repository, since it would run the whole demo.
