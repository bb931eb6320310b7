# A founder that was made late was left out, though its database had no majority without it

Status: fixed

**How it showed.** In one of 20,000 fresh seeds, 74014660, a database took no write although two of its three replicas were sound and in touch.

**Cause.** Two founders elected a leader before the third was made, and that node told the leader that it had no replica. A leader sends such a voter no entries, and replaces it. But the second founder's disk
was lost just then, so there was no majority to do that with. The third, made a moment later, asked for votes for ever, and was refused for its shorter log.

**Fix.** A request for a pre-vote shows the leader that the replica exists. If it was a late message from one that is gone, the node says so again.

**Test.** `sim.TestAFounderThatWasLateIsCountedOnceItCampaigns`.

**Found by.** The simulator.
