# Separate machines

Every run on more than one machine, the failed ones too.

**The machines** were virtual, on shared hosts, with AMD EPYC cores that differed by up to about two to
one and lost up to a tenth of their time to the host. Their network was a tunnel that ran on their own
cores at a higher priority than the node. So each server had **two cores, with the node pinned to one**,
and 8 GB. The tunnel could not be kept off the node's core: it took 40% of a core at 3,000 writes/s a
node, and in bad seconds a third of the node's. Rates here are lower and less steady than on one machine.
Security was off.

## Power loss

Five servers, and the generator on a sixth machine. 600 databases, 300 busy (621 MB), 8,000 writes/s
for 400 s, then the [audit](../docs/benchmark.md#the-audit). A power loss killed the node without closing
its connections, and dropped what it had not synced. One fault came every 2 to 6 s, in an order drawn
beforehand, so some fell during recovery:

- 24 power losses, 9 of them of all five machines;
- 4 cuts of two nodes from three, 6 one-way cuts, 5 pauses, each of 4 s;
- 12 clock jumps of up to an hour either way, which were never undone.

| Commit | Acknowledged, all there once | Refused, none there | Unknown (applied) | Reads right | Longest stall of a firm |
|---|---|---|---|---|---|
| a1350b7 | 2,219,330 | 907,406 | 115,763 (5,200) | 220,929 | 91 s |
| 360d0cd | 2,956,323 | 137,989 | 149,652 (5,946) | 293,607 | 5.3 s |

**The bar is met by the second run: nothing was lost**, and all replicas agreed. The first lost nothing
either, but does not count: its script mistook a killed process for a running one and skipped 17 of the
60 restarts, so some losses hit machines that were already down. The second had the same schedule. In
it, writes were acknowledged again within 4 s of each loss of all five, 1 or 2 s of which the nodes
were left down.
