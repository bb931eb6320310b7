# `backup export` refused the latest state just after a leader was killed

Status: fixed

**How it showed.** It said that the backup lacked the state, while the bucket worked. The next try passed.

**Cause.** A new leader can upload its first pack before it has sent, from its log, what the old one had in its buffer. That was shown in the saver's model; the runs that first met the refusal were not traced.
No write beyond such a hole counts as saved. A recovery steps back to before it, names the database and exits 3.

**Fix.** An export waits up to 15 seconds while a fresh hole is all that keeps it from its state. It still refuses if the mend takes longer.

**Test.** `saver.TestAReaderWaitsForANewLeadersMend`.

**Cost.** A refusal can take that much longer.

**Found by.** The checker of promises, and the tester of access.
