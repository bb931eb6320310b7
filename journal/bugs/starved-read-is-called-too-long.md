# A short read that is starved waits a minute, and is then told to do less

Status: fixed

**Found by.** The outside check of the promises.

**How it showed.** A read of 0.1 s took 8 s beside two other programs that hogged its node's CPU, and 40 s beside 12. Beside 24 it got
`SQLITE_INTERRUPT: the call ran past its time limit; do less at once`, after 64 s. No answer was wrong and nothing changed. But a refusal under overload is promised
to be quick and to say `NOT_APPLIED`, and clients are told not to retry an error of SQLite.

**Cause.** Long reads run at the lowest priority, below other programs too, and the time limit counts the time that they wait. Only a call with a key is asked
whether it worked for that time, and gets `NOT_APPLIED` if it did not.

**It stopped the whole node too.** A collection stops the world, and waits for a reader's thread that gets no CPU. While only the node's own threads go before the reader, that wait is brief, since they are the ones
that have stopped. Other programs go on. `backup.TestNobodySeesAMixtureWhileRestoresAreInterrupted` failed once on two crowded CPUs, when a node was silent for over 3 s, which may be why.

**Fix.** The low priority is meant to order the node's own work, and not to give way to other programs.

- For a minute after others have taken over 30% of the node's CPUs, no thread is lowered beyond niceness 5. A process cannot raise a thread again, so a read that is already lower starts again on a new one.
- A read on a snapshot has committed nothing. So if it reaches its time limit having worked for under a sixteenth of it, it gets `NOT_APPLIED`. One whose time runs out before it has moved there is moved first.
  Under a limit of less than 5 s it first gets that long to work for a quarter of it, or a moment's crowding would decide between the two answers.

One node shared its CPU with eight busy programs, and was made to collect twice a second during scans of 18 MB. Three runs of 12 s each, side by side on a busy machine:

| | Before | After |
|---|---|---|
| Longest wait for `/healthz`, s | 1.10, 0.06, 0.06 | 0.14, 0.14, 0.10 |
| Scans that ended | 6, 2, 2 | 71, 57, 83 |
| Their median, s | 2.3, 5.1, 4.8 | 0.14, 0.19, 0.10 |
| A write's median, ms | 3, 4, 3 | 5, 6, 5 |

Three earlier runs of the old code waited for 1.7, 0.8 and 2.0 s.

| Option | Why not |
|---|---|
| Niceness 10 always | It left waits of 0.2 to 0.3 s, and gives reports a tenth of a CPU that postings need |
| No niceness, and readers that sleep while the process uses all of its CPU | Not built. Only the kernel knows at once that a socket has something, so each step of a posting could wait a millisecond |
| A watchdog that raises the thread | It needs a privilege that containers lack |

**What remains.** Crowding takes a second or two to be noticed. A later call of a transaction, or a read inside one long function, stays on its thread until it ends.

**Test.** `database.TestAReadLeavesTheLowestPriorityWhenOtherProgramsCrowdTheNode` and `TestAStarvedReadIsNotCalledTooLong`.
