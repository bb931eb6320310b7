# With all its databases busy, an overloaded node mostly collected garbage

Status: fixed

**Found by.** The tester of overload.

**How it showed.** With 6,000 busy databases, a node of one CPU and 3 GiB fell from about 4,000 writes a second to 600, while half its memory was free.

**Cause.** Pending changes were taken off a fixed share of memory, and the runtime's own overhead off the rest, which left garbage 25 to 100 MiB. The node also began a collection while Go's own was under way, and that second one freed nothing.

**Fix.** A busy node's garbage gets one and a half times the live heap, up to 640 MiB, on top of the measured overhead, as far as the account's ceiling allows (`node/memory.go`). No collection is begun during another.

**Test.** `node.TestGarbageGetsTheMemoryThatIsFree`, `TestTheRuntimesOverheadNeverTakesAllRoomFromGarbage`. One node with 6,000 small databases was offered 12,000 writes a second for five minutes, on a busy machine.
At the end it collected every 7 s, and it was marking for 13% of its worst 10 s. In the case that first showed it, that share fell from 22% to 10%.
Five such nodes still broke down, [for other reasons](../measurements/wide-overload.md).

**Cost.** An overloaded node takes up to some 500 MiB more, which the page cache loses. That one had 1.6 GiB.
