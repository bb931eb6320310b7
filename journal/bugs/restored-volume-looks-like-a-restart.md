# A restored volume that looks just like a restart is believed

Status: fixed, as far as any design can

**How it showed.** B's volume is restored from a snapshot, block by block. A has the later writes, and C never had them. In these
histories B and C form a majority without those writes:

| History | Cannot be told from | With `--strict-start` |
|---|---|---|
| A is silent. C lost touch with B within about 1.5 s of the snapshot, and has neither seen B since nor gone on with A. For one, all were stopped for the snapshot | A power loss at that moment, which A does not survive | Safe |
| A answers from an empty directory | A's disk was destroyed, and B restarted | Safe |
| A is restored to the same moment, or B is the only node | A power loss at that moment | Unsafe |

**Cause.** In each row, the two histories leave the running nodes with the same bytes on their disks and the same messages. Whatever
they do in one, they do in the other. A clock is no help, since a power loss may last as long as a snapshot is old. The histories on the
right must be served with no operator: they are the loss of one machine, of one disk, and of power. So no default can refuse those on the
left. In the last row nothing is left anywhere that knows of the writes.

**What was tried first.** [All that can be told](loss1-old-disk-votes-without-a-witness.md) is: a node stores who was in touch with it, moves
its standing while idle, knows a copy of its files from the original, and [compares logs](loss3-witness-forgets-the-last-write.md).
`--strict-start` closes the first two rows, and pays with the right column: after the loss of one machine or disk, a restart waits for an
operator. As the default that would stop a cluster of three for one dead machine. When A returns, the two histories are
[mostly noticed, and both kept](forked-histories-go-unnoticed.md). B then retires and one more replica is set aside, so a database that
had both, the cluster's own too, is down until it is rescued. With real processes, `db rescue --all` brought such a cluster back, without the lost write.

**Fix.** [Keepers](../decisions/keepers.md). The argument above was right, and its premise was the mistake: that a cluster of three must go on unaided after a restart that
coincides with the loss of a machine. It now waits, and five nodes have a keeper to spare. The last row is a limit of the fault model.

**Test.** `sim.TestRestoredVolumeThatLooksLikeARestartIsNotBelieved`, `sim.TestOldDiskIsNeverBelieved`, and the random seeds, all with default flags.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
