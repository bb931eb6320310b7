# A call that is sent straight to a leader whose read hangs is never answered

Status: open

**Found by.** The tester of known issues.

**How it showed.** The leader's reads of one file were held up. A call through another node got its rows. The same call at the leader had no answer after 75 s.

**Cause.** Only forwarded calls are given up. A local one shares its memory with the thread that hangs.

**What is left to try.** Once the node's reads count as hung, settle its local calls as unanswered, and leave their buffers to that thread.

**Test.** `route.TestACallThatHangsAtTheNodeThatTookItEnds`.
