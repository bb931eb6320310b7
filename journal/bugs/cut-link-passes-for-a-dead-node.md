# A running node behind one cut link was removed as dead

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Of five nodes, only the link between n1 and n5 was cut, and n5 served as usual. `flotilla node remove n5`, sent to n1, did not drain it. It said "Removed",
n5 exited 1, and its databases were left with two replicas until repair had made a third. Nothing was lost.

**Cause.** A node counted as dead if the one that took the request could not reach it.

**Fix.** The removal is refused while any node that answers still hears it (`rescue/nodes.go`), as naming it with `--lost` already was.

**Test.** `elastic.TestANodeThatOthersHearIsNotRemovedAsDead`.

**Cost.** The operator must mend the link, ask another node, or stop that one.
