# Disks that hover at their reserve can leave one node with most leaders, refusing most calls

Status: fixed

**Found by.** A developer, in runs A, B and F of [the wide overload](../measurements/wide-overload.md).

**How it shows.** In F, 90 s after the load had fallen to a rate that the cluster holds, nearly half of the writes were still refused. One node of five led 3,200 of the 6,000 databases,
and handed over none. It ran 550 calls a second and refused 3,300 to 4,100, since their pages did not fit its memory. The others ran 1,000 each, and refused almost none. The audit passed.

**Cause.** A node whose disk touches its reserve, even for three seconds, hands over all its leaders (`considerTransfer`), although its mates' disks are as full.
Why they did not return is not established. A node's load counts only the calls that it runs, so that one looked the idlest. Its penalty should make up for that,
but grows only while some mate is neither spared for its disk nor catching up. The run recorded neither.

**What was tried.** Two other faults of that overload were fixed, and F has both fixes. With disks of 11 GiB in place of 7, none reaches its reserve and the cluster recovers.

**Fix.** A full leader hands over only once its successor's room has lasted: half a second if that is half a reserve above the reserve and the others are a majority,
and otherwise ten. And a node that refuses calls counts for at least 1.2 times the busiest mate that could take some, whatever it runs.
Run F was not repeated. With all disks filled at once at month end, 165 leaders had moved as they filled and 172 as they emptied, and the calls stalled for 2 to 3 s each time: see [full disks](../decisions/refusing-on-full-disks.md).

**Test.** `sim.TestLeadersStayWhileDisksFillTogether` and `survey.TestANodeThatRefusesMostCallsShedsLeadersToIdleMates`.
