# A command that gets two signals ends without a word, though its write is applied

Status: fixed

**Found by.** The outside check of the promises.

**How it showed.** `flotilla sql` had sent a write to a paused node. Two SIGINTs 0.2 ms apart killed it in 12 of 30 tries, and `timeout -s INT`, which signals
its child and then its process group, in 2 of 30. A shell saw 130 and no `OUTCOME_UNKNOWN`. The write was applied when the node woke.

**Cause.** The first signal put the default action back, for every command, and the second came before the message.

**Fix.** The handler stays. After a second signal a command has one second to end with its own account. Then it says `OUTCOME_UNKNOWN` and exits 130.
`serve` is as it was: a second signal kills a node, which loses nothing and is not taken for a clean stop.
`node drain` and `node remove` said only "interrupted" after one signal, though the drain had begun. They now say that it goes on, as `migrate` does of its job.

**Test.** `cli.TestCommandThatIsInterruptedAgainSaysThatItMayHaveWritten`, and `TestAnInterruptedDrainSaysThatItGoesOn` in `cmd/flotilla`.

**Cost.** A command that is stuck outlives the second signal by a second, or two if its standard error is stuck too. It then says `OUTCOME_UNKNOWN` even if it
was to change nothing.
