# A paused peer held a transfer, and with it a node's stop, for ever

Status: fixed

**How it showed.** A node was paused while it sent an import. The node that was receiving it did not exit on SIGTERM.

**Cause.** TCP does not notice a paused process. Only callers watched the other end, and only in their own cell.

**Fix.** Every call between nodes now has a limit on silence at both ends, and none on its length. The callee gives up when a request stops
arriving for 10 s, or when its answer, such as an export, is not read for 2 minutes. The caller probes the callee every 10 s, and gives up if a probe
has no answer in 10 s.

**Test.** `rpc.TestNobodyWaitsForEverOnAPausedNode`, and `rpc.TestACallMayTakeLongAtANodeThatIsAlive` for the converse.

**Cost.** One small request every 10 s during a long call. An import whose sender stalls for 10 s starts again on other replicas.

**Found by.** The search for bugs in 31ebb87.
