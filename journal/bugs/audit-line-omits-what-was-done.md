# The audit log lost lines, and left out what was done

Status: fixed

**Found by.** The tester of access. The crash was a known issue.

**How it showed.** Four cases:

- `audit-line-omits-what-was-done`: a rehearsal's line named no database, and 500 bytes of padding hid `erase=1`.
- `log-level-turns-the-audit-log-off`: with `--log-level warn` there was no line at all.
- `crash-leaves-an-export-out-of-the-audit-log`: 10 MB had left the node, without a line.
- `revoked-token-writes-to-the-audit-log`: a deleted database's token wrote 3 MB within seconds into a queue of 1 MiB.

**Cause.** An audit line was an ordinary line, made from the raw URL when the request ended.

**Fix.** `logging.Audit` is a queue of its own, without a level. An act waits until its first line has reached the reader or, if that is stalled, a synced file that the next start replays.
Lesser lines stop at a smaller backlog, so they displace no act. The line has the whole URL and the decoded fields of the body. A database's token is only counted.
We did not keep every line in a file: that would put a sync before each SQL call of an admin token, and give operators two logs.

**Test.** `api.TestAnActIsLoggedInFullBeforeItTakesEffect`; `logging.TestNoLesserLineDisplacesAnAct`, `TestLinesThatNothingReadOutliveTheProcess`.

**Cost.** Twice the lines. A call with an admin token waits for one write to standard error, and behind a stalled reader for a sync. That reader can cost 32 MiB of memory and twice that of disk.
