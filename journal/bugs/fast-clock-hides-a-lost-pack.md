# A fast clock hid the loss of a pack

Status: fixed

**Found by.** The tester of contracts, from the code. Both were then reproduced in tests.

**How it showed.** A database's last saved change had the stamp of a fast leader, and the pack with its next change was lost with its marker. A recovery ended early without a word.
And a steward whose clock was a day ahead deleted the markers that prove a loss.

**Cause.** Each compared the clocks of two nodes.

**Fix.** Each also goes by the store's own times. At first the time of a regrouped log counted too, which hid the hole again. Now only a later pack or base clears a database, or its known end.

**Tests.** `saver.TestAFastLeaderHidesNoLostPack`, `TestARegroupingOfAFastLeadersPacksHidesNoLostPack` and `TestAFastStewardKeepsTheProofOfALoss`.

**Cost.** A copy of an archive that has such a hole may doubt more of its databases, since copying changes those times. While a hole lasts, a database whose later packs are all regrouped is doubted too.
