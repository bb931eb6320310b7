# A hundred machines

**The question.** The [simulation](thousand-nodes.md) says that a node's links and calls do not grow with the cluster, but it models neither Raft's frames nor CPU,
and 32 cores cannot give a hundred nodes one each. Do a hundred machines hold 90% of the rate per node of five through the HAProxy map, and 60% through any node?
Does a creation take at most 1.5 times as long as among ten? [Older code](separate-machines.md#many-machines) reached 80% and 30%, in steps too coarse to tell, and without HAProxy.

The bars name a hundred, so fewer cannot answer. Each machine gets three cores: one for the node, and two for its generator, HAProxy and the network's tunnel,
which alone took 70% of a core last time.
