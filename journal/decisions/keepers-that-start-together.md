# Keepers that start together do not vouch for each other

## The problem

Under [the rule of keepers](keepers.md), two disks have each promise that counts, so one may be silent at a start. That assumes that the other remembers.
Two volumes that were restored together [vouched for each other](../bugs/two-restored-disks-of-five-lose-writes.md) while the third machine was dead, and a read lacked an acknowledged write in 4 runs of 4.
The four running nodes hold just what they would after a power loss. We had concluded that they must serve. They can also wait, which costs time and no answer.

## The options

| Rule | Two restores beside a dead machine | One restart beside a dead machine | A power loss that one machine does not survive | |
|---|---|---|---|---|
| One keeper may be silent | Loses writes | Goes on | Goes on | `--trust-disks` |
| None may | Waits | Waits, if the death is recent | Waits | `--strict-start`, unchanged |
| One may, if all the others are admitted | Waits | Goes on | Waits | The default |

Each of two restored disks now waits for the other to be admitted, and neither can be. Nothing new is sent or stored, since every frame already says whether its sender is starting, and a write costs nothing more.
A keeper that has been dropped from the lists is not silent, so once the others have noticed a death, they may lose power together and need nobody.

`flotilla node confirm --all` confirms every node that waits at its start, and no running one. Each leaves a mark as before, so the dead machine's disk still exposes a mistake if it returns.
It first took the waiting nodes from the status, which an outdated cluster does not serve, so it is one request now.

## What checking it added

- **A successor is no admitted keeper.** A disk that is found old retires, and its empty successor is admitted at once and answers with what the *snapshot* had seen. Counting that would let the second restored disk pass
  whenever the first had been caught. So "admitted" is kept by incarnation (`sim.TestADiskThatWasFoundOldVouchesForNoOther`).
- **It sticks.** A keeper that has answered as an admitted node, and restarts within the 1.5 s for which a start asks, has still vouched.
- **A wrong guess: that a confirmation changes nothing else.** A confirmed node gave way to any late objection, also that of [a volume which returns in place of its stand-in](restore-beside-a-stand-in.md).
  After a power loss and `confirm --all`, that cost a database its majority in 2 takes of 2. A node now overrules that volume if only the new clause had held it back.
  The volume may then fail the node's mark, and set aside replicas that had been replaced anyway.
- **A restore beside a stand-in.** The guarantees said that this is not caught. With one restore nothing that counted is lost, since the second keeper objects. With two, the stand-in is the silent keeper, and both now wait
  (`sim.TestNoWriteIsLostToTwoRestoresBesideADeadMachine`).
- **It is not complete.** [A keeper that has passed its start](../bugs/keeper-restored-just-before-forgets.md) may still have forgotten what it kept. It is now [told that again](hearsay.md).

## How it is tested

The model of the first entry was not kept. `identity.TestEveryFateOfACell` takes its place: on the real code and under both rules, a node that restarts or is restored meets every combination of four keepers that run, restart,
are restored or die. The simulator has a planted bug for the former rule and one for the successor.

Some twenty scenarios demanded that nodes start together beside a dead one. Each runs as it was with the flag, and again by default with an operator who ends only this wait. So do the random seeds. The three that need
two histories to exist run only with the flag. Of the tests on real processes, five needed a twin. The benchmark's power loss brings every machine back, and is unchanged.
