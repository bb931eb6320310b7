# A short read that is starved waits a minute, and is then told to do less

Status: open

**Found by.** The outside check of the promises.

**How it showed.** A read of 0.1 s took 8 s beside two other programs that hogged its node's CPU, and 40 s beside 12. Beside 24 it got
`SQLITE_INTERRUPT: the call ran past its time limit; do less at once`, after 64 s. No answer was wrong and nothing changed. But a refusal under overload is promised
to be quick and to say `NOT_APPLIED`, and clients are told not to retry an error of SQLite.

**Cause.** Long reads run at the lowest priority, below other programs too, and the time limit counts the time that they wait. Only a call with a key is asked
whether it worked for that time, and gets `NOT_APPLIED` if it did not.

**What was tried.** Nothing was built. To ask that of every call would mend the code but not the minute. And `NOT_APPLIED` speaks for the whole call,
whose earlier statements may have committed if it has no key.

**Test.** `database.TestAStarvedReadIsNotCalledTooLong`, which is expected to fail. It starves the read with a slow disk, which shows the same answer, and does not judge the wait.

**It can stop the whole node too.** A collection stops the world, and waits for a reader's thread that gets no CPU. One node shared its CPU with eight busy programs, and was made to
collect twice a second during scans of 18 MB. `/healthz` then waited for up to 1.7, 0.8 and 2.0 s. With readers at niceness 10 in place of 19 that was 0.3 and 0.2 s, and with no lowering about 0.1 s.
What niceness 10 would cost the postings has not been measured, so it is not changed. `backup.TestNobodySeesAMixtureWhileRestoresAreInterrupted` failed once on two crowded CPUs,
when a node was silent for over 3 s. This may be why.
