# A write that committed after `OUTCOME_UNKNOWN` was left out of usage, unmarked

Status: fixed

**Found by** the tester who records clients' requests.

**How it showed.** A leader heard no follower for over five seconds, and answered a write of ten rows with `OUTCOME_UNKNOWN`. The write then committed. Usage lacked the rows, and did not call the day incomplete.

**Cause.** The leader counts such rows only on a verdict from the node that has the client, and that gives none if its call ends unknown.

**Fix.** The leader keeps each such write until it has a verdict. A report that finds one names the node as silent. Once the call must be over and its sender has told all it knows, the day is marked incomplete, as after a crash.

The rows are still not counted. That would take [counts in the entries](crash-loses-usage.md), since a client's repeat is a new call, at any node, and cannot tell whether the first was counted.

**Test.** `simulation.TestUsageIsInDoubtWhileAWriteOfUnknownOutcomeIsUncounted`.

**Cost.** The day is also marked if the write did not commit.
