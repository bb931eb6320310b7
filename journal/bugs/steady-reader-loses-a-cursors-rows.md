# A slow reader of a large cursor loses its rows after two minutes

Status: open

**Found by.** The tester of large writes and reads.

**How it shows.** 52 MB were read through a follower at 200 kB/s. After 33 MB the cursor ended with `OUTCOME_UNKNOWN`.

**Cause.** The download of each spooled file is opened at once, and its sender gives up after two minutes unread.

**To try.** Open each when its turn comes, and renew its lease until then.

**Test.** `large.TestASteadyReaderAtAFollowerGetsAllRows` is expected to fail.
