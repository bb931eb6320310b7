# A revocation that no remaining copy has is undone

Status: open

**Found by.** It was a known issue.

**How it shows.** One of three nodes is away while a token is revoked by its id, and the other two are lost. After the rescue, the token works. So it does after a recovery from a bucket that the revocation had not
reached, which answered with a warning. And so it does behind a cut, if `node confirm` vouches for a disk that was restored from before it, and all other nodes there had missed it. That ends when the cut heals.

**Why nothing mends it.** The remaining disks are byte for byte those of a history without the revocation, in which that token must go on working.

**What was weighed.** To end every earlier token at those steps would close it. But a recovery and a rescue promise to keep tokens, so that applications go on, and `node confirm` follows an ordinary power loss.
To have a revocation wait for every node and the bucket would let one dead machine keep a leaked token's revocation from succeeding.

**Test.** `simulation.TestARescueKeepsARevocationThatOnlyTheLostKnew`, `TestARevocationOutlastsAMistakenConfirmation`.
