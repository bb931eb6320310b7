# Beside a heavy load the backup called itself behind, by the age of its archive

Status: fixed

**Found by.** The engineer who profiled backup beside month end.

**How it showed.** Three reference nodes took 18,000 writes a second for 320 s. Every pack went up in time, and yet the median of 100 samples of the lag was 77 s, and the worst 331: each high one was the archive's age.
The state was `behind` meanwhile. The archive's record of how far it is whole is made from the same reports.

**Cause.** A leader dates each commit that its own file still lacks, in the round that answers it. But an acknowledgement raises the commit as it arrives, before that round.
A saver that looked in between found a commit without a date, and took the database to be unsaved since 1970. An idle loop is seldom there, and a busy one nearly always.

**Fix.** The look itself dates such a commit. Nobody can have been answered before.

**Test.** `sim.TestACommitThatIsNotAnsweredYetIsDatedNow`.
