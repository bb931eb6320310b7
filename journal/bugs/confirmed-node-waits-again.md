# A node that had been confirmed waited again for a longer log

Status: fixed

**How it showed.** In the simulator, in two ways. Three sound nodes of four elected no leader, and nothing said why. And two
replicas waited for a third whose node kept starting and dying: each `flotilla node confirm` lasted only until that node was next heard.

**Cause.** A restarted replica votes for no log that is shorter than one it has heard of. A confirmation only excused the
absence of that log's node. A peer that returns is counted on again, as a sole voter's witness must be, and that brought back
the wait for its log, whether it was unable to win or had left again.

**Fix.** A confirmed node has forgotten nothing, so it drops what it has heard of longer logs. Until it restarts itself, it
does not wait again for that peer's log while the peer is away.

**Test.** `sim.TestConfirmedNodeDoesNotWaitForALongerLogAgain` and `TestConfirmationOutlastsABriefReturn`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
