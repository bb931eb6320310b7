# A node that was cut off exits 0 with files that lack writes

Status: open

**How it showed.** A node is cut off, the others take a write, and the node gets SIGTERM. Its stop counts as clean. Its plain file
is sound, but lacks that write. The same goes for a node that is just back, and has not been told what it missed. One that has been
[exits 75](bug-stop-while-catching-up-exits-0.md).

**Cause.** A stopping node waits only for what it knows of: its own last entries, and peers that are stopping too. It cannot learn
of writes from peers that it does not hear.

**What was tried.** [A stop waits for all that it can hear of, and exits 75 if that was in
vain](bug-wrong13-clean-stop-leaves-writes-out.md). No wait can bring the writes to a node that is cut off, so all that is left is
another exit code. But take two histories. In one, the node's peers are killed. In the other they are cut off from it at the same
moment, and take a write. The node sees the same in both. `serve` is specified to exit 0 after SIGTERM whether or not anyone can take
its leaderships, as in the first, so it exits 0 in the second. No fix is possible unless that changes.

**Test.** `sim.TestStopOfANodeThatWasCutOffIsNotClean`, which is expected to fail.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
