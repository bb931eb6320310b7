# Our own clients' ordinary calls passed for steps of a transaction

Status: fixed

**Found by.** The review of 0.2.0, from the code.

**How it showed.** A node that had a Go or Python client's flood for one database forwarded all of it, although the leader was refusing that. Each call also hurried a round at two nodes, and passed the leader's limits while any transaction was open.

**Cause.** Four places took any baton for the sign of an open transaction. Those clients keep one between statements. The benchmark's driver does not, so no run showed it.

**Fix.** All ask `Call.Finishes`, which reads the transaction from the baton and no longer scans the body. The steps of a transaction on a snapshot now pass the leader's limits too.

**Test.** `route.TestWhatALeaderWouldRefuseIsNotSentToIt`.
