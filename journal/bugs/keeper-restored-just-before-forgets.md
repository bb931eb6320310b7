# A restored keeper that has passed its start can vouch for a second restored disk

Status: fixed

**Found by.** Checking the proof of [the rule for keepers that start together](../decisions/keepers-that-start-together.md).

**How it showed.** Only A and D hear of a write that B acknowledges, and D promises nothing meanwhile: it has no busy replica, and misses no peer. B and D are restored block by block.
A answers D's start, and dies or is cut off before it answers B's. D has lost no promise of its own, so it is admitted. B then had one silent keeper and three that were admitted, and went on without the write.

**Cause.** A start checked a disk's own promises, and not what it had kept for others.

**Fix.** From version 4 on, A's answer [tells D how far B had got](../decisions/hearsay.md), and D stores that. B then waits for A.

**What is left.** A keeper that had gone on without A or B can pass its start and hear from neither. B's start then [looks exactly like a restart beside a dead machine](../decisions/hearsay.md#what-is-left).
The guarantees state that limit, and `serve --strict-start` catches it.

**Test.** `sim.TestNoWriteIsLostToTwoRestoresInTurn`, `sim.TestARestoredKeeperRemembersWhatItWasTold` and `identity.TestEveryOrderOfTwoRestores`.
