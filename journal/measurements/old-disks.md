# Old disks against their bars

The bars that [keepers](../decisions/keepers.md) were built to meet, measured before release 0.1. Real processes ran under [the outside check](promises-checked.md), with default flags,
each in a network namespace and on an ext4 image of its own. Five clusters shared four CPUs of a busy machine.

| Bar | Result | |
|---|---|---|
| The known bugs of restores and rescues pass, or are limits of any design | Of the fourteen that the design took on, ten are fixed, and four as far as any design can. None has an expected failure left | Met |
| 50,000 fresh seeds pass | 49,999 from 91,000,000 on, with the engine of 78084fb and [stricter checks](../decisions/simulator.md#four-checks-made-stricter). In 3,253 a restored disk lacked a promise. In 91035368 a timer of the new check started a node again after the final stop; that is mended, and the 50,000 were not run again | Met, but for that false alarm |
| 200 block-level restores: no stale read, no lost write | None in 433: see below | Met |
| Among five, one dead machine needs no operator | 13 rounds of 13, with restarts or a power loss of the rest. Every database took a write within 3.5 s of the last start | Met |
| Among three, a node says for whom it waits, and `node confirm` ends that | In the log and in status in 7 rounds of 7, with 9 confirmations | Met |
| An idle node does not sync | 20 s without a flush on any block device, among three and among five, within 150 s of the last call | Met |
| Power cuts leave nothing to purge | Nothing in 9 runs of ten nodes, with 191 faults and 389 moves, nor among three or five with 49 faults. 2 runs of 17 failed before [the fix](../bugs/growing-group-sets-a-replica-aside.md), so that rests on its tests more than on these | Met |
| The cost at month end is recorded; aim at 5 ms and 5% of CPU | [At ca43be3](cost-of-keepers.md): 5 ms on the median, 7 to 13 ms with a node away, and equal CPU. Not measured again | Recorded; above the aim with a node away |

## The restores

An image is copied live, frozen, or with the power off, and put back while those who know better are killed, paused, cut off or on an empty disk.

| Commit | Nodes | Restores | All faults | Writes acknowledged | Reads checked | Other promises that broke |
|---|---|---|---|---|---|---|
| f3ade9e | 3 | 122 | 465 | 56,660 | 83,214 | [A revoked token was served](../bugs/lone-node-serves-a-revoked-token.md) in 2 runs of 14 |
| f3ade9e | 5 | 97 | 530 | 47,590 | 75,107 | None in 14 runs |
| e389b64 | 3 | 112 | 452 | 62,149 | 93,467 | Usage counted a call without its rows in 3 runs of 14 |
| e389b64 | 5 | 102 | 533 | 48,612 | 77,873 | The same in 3 of 15 |

Random rounds rarely meet [a restore beside a stand-in](../decisions/restore-beside-a-stand-in.md). A scene of just that cost f3ade9e five databases' majorities in its first round.
With the remedy, 12 rounds met the objection 12 times, and lost none.
