# A database with two replicas running stops if three nodes of five fail at once

Status: open

**Found by.** The tester of known issues.

**How it showed.** The third replica's node and the two that hold none were killed. No read succeeded, and `node confirm` was refused.

**Why it stays.** It is the price of [keepers](../decisions/keepers.md). Suppose that A and B alone may commit. Then let A die, restore B, and start the other three. Those four disks are the ones of a power loss that A did not survive,
after which they must serve, and they would do so without the write. So either a pair waits, or one restore loses writes, or no node starts while another is dead.

**Test.** `sim.TestAMajorityGoesOnAsAPairAmongFive`.
