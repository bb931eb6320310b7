# Founders of a new cluster joined another one

Status: fixed

**How it showed.** One address in a new cluster's `--init` led to a node of a running cluster with the same secret. The founders joined that,
and soon held majorities of its databases.

**Cause.** A blank founder took any cluster that answered for its own, as an emptied founder must.

**Fix.** Names cannot tell the two cases apart, since two clusters often have the same, and with host names even the same addresses. So the founder asks the
member to call it back, at the address that the member has for its name: in the topology, or in its own `--init`. It joins only if that call reaches this very
node. Otherwise it neither joins nor founds, and logs why. A node with `--join` has asked for whichever cluster answers, and is not checked.

A new founder may also have been given the address of a dead member of its name. So its `--init` must be the one that the cluster was founded with, or that member's, or the one that a node of its name
last ran with, or agree with the topology. Without the third, founders that had moved one by one could not return on an empty disk. With the same name, address and list, it is that member with an empty disk.

**Test.** `elastic.TestFoundersDoNotJoinAStrangeCluster`, `TestAFounderOnADeadMembersAddressIsNotTakenForIt`,
`TestAnEmptiedFounderReturnsAfterTheFoundersHaveMovedOneByOne`.

**Cost.** A new call in the peer protocol, and fields in the topology, which older builds drop. A blank node can no longer be added, or take a member's name at a new address, through an `--init` that only it
has: that takes `--join`.

**Found by.** The search for bugs in 31ebb87.
