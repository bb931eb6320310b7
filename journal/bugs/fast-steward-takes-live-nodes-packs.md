# Age alone decided whose packs a steward regrouped

Status: fixed

Cases: `fast-steward-takes-live-nodes-packs`, `erase-after-a-removal-waits-two-hours`.

**How it showed.** A steward whose clock was two hours ahead took a live node's packs, which reported them lost. And an erasure waited two hours for a removed node's.

**Cause.** A run counted as abandoned by its last stamp and the steward's clock.

**Fix.** A node that is up sees to its own packs, and an erasure does not wait for those of a node that is removed.

**Test.** `saver.TestAStewardLeavesThePacksOfANodeThatIsUp`, `saver.TestAnErasureDoesNotWaitForARemovedNode`.

**Cost.** The earlier packs of a node that is up and still runs 0.1.0 can wait until it is upgraded.

**Found by.** The tester of cells.
