# A rescue of the root that was cut short was never recorded

Status: fixed

**Found by.** A tester of the fixes to the control plane.

**How it showed.** Of nine nodes, three of the root's were lost, and every shard kept its majority. The node that ran `db rescue --all` was killed just after the
root had been taken over. The command was run again, and exited 0. But the topology named no lost disk and counted no rescue. The shards' copies of the
migrations, which were ahead of the rescued root, were therefore not void: migrations could not be listed, and status stayed at risk.

**Cause.** The root can record its rescue only afterwards, and a second run found that it needed none.

**Fix.** The topology says how many of the root's rescues it has recorded. Every rescue first compares that with the root's own count, and records what is missing,
with the disks of the nodes that it names as lost (`rescue/rescue.go`). The old disk of a node that was replaced stays disowned only at the nodes themselves,
all of which had been told before the takeover.

**Test.** `simulation.TestARescueOfTheRootThatIsCutShortIsRecordedByTheNext`.

**Cost.** A field in the topology, and one more commit in a rescue of the root. If an earlier version has rescued the root, the next rescue counts that once more,
and the nodes check their replicas.
