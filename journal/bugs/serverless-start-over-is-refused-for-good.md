# A script that was started over during a failover left its stream refusing

Status: fixed

**Found by** the tester of clients.

**How it showed.** The serverless client's `BEGIN; ...; COMMIT` failed on a constraint, and its next attempt got `OUTCOME_UNKNOWN`. Every later script, batch and read was refused.

**Cause.** That attempt counted as spanning two transactions, after which only a `BEGIN` by itself frees a stream. But its own `BEGIN` had ended the first.

**Fix.** Such a call has a row of its own in the table of refusals, and leaves the stream as it would a new one.

**Test.** `TestAScriptCanBeStartedOverWhateverBecomesOfTheFirstAttempt`.

**Cost.** None.
