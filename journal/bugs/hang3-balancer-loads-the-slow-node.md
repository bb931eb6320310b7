# A node with a slightly slow disk is given more load

Status: fixed

**How it showed.** With one slightly slow disk among three, the balancer gave that node the busy databases, and 28% of
all calls were refused.

**Cause.** A node whose checkpoints fall behind rations writes. A write that it refused did not count as load
(`database/writer.go`, `cluster/survey/survey.go`), so the node looked idle.

**Fix.** Such a write counts as load, and as a call that the node turned away, so its load weighs more and more while a
cell mate refuses nothing. The balancer hands no leaders to a node that has rationed in the last 10 s. In the same case
no call was then refused in the last 20 s of 70.

**Test.** `database.TestANodeThatRationsWritesDoesNotLookIdle`, `load.TestRationingIsRememberedForAWhile`. Neither runs
the balancer.

**Cost.** While all nodes ration, the balancer moves no leaders. A node's report has one more field.

**Found by.** The search for bugs in 31ebb87.
