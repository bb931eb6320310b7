# Hearsay: a keeper that starts is told what it may have forgotten

## The problem

A promise of B's counts once two keepers have its position, say A and D. If B and D are both restored and A is silent, [each waits for the other](keepers-that-start-together.md).
But to keep a position is no promise of D's own. So if A answered D's start and then died, D was admitted, [vouched for B](../bugs/keeper-restored-just-before-forgets.md), and a write was lost.

## The rule

From version 4 on, an answer to a start says how far its sender has seen every disk get. The starting node stores what is beyond its own record, until it hears that disk serve.
If a disk stands short of that, the node's frames say so, and the disk does not count it as an admitted keeper. Beside a silent keeper it therefore waits.

**Why it holds.** Let D have both A and B on the list of its snapshot. At most one of them is silent at D's start. If A answers, D is told the position. If A is silent, B must have answered as an admitted node, and so has told
its position itself. Either way D knows of the promise before it is admitted. It is on disk no later than D's next list, and until then another start would have to ask the same keepers.

A disk that has forgotten nothing never stands short of a position that somebody has seen. So only a disk that has been restored can wait where it did not before. Only a start sends or stores anything, and `--trust-disks` ignores the doubt.

## The options

| Rule | Two restores in turn | Price | |
|---|---|---|---|
| None | Lose a write | | Version 3 |
| Hearsay, as an objection | Caught, and B rebuilds unaided | A position from a history that an operator has given up would retire the confirmed disk | Not built |
| Hearsay, as a doubt | B waits for A | One message, one flag and one record | Built |
| A keeper counts only if it has heard B serve since its own start | B waits, in every order | B waits beside a dead machine whenever any keeper has restarted while B was down | Not built |
| The same, unless A has answered that start | B waits, in every order | B waits if a keeper has restarted while both were away | Not built: see below |

The first design put the doubt in D's answer to B. That is too early: D may answer B while both are starting, and hear from A only afterwards. So it is in the header, beside the flag that says D is admitted.

A wrong guess was that every doubt must be heeded. [A volume that returns in place of its stand-in](restore-beside-a-stand-in.md) may have seen positions that never counted, and tells them to all that start.
The disk that overrules its objection then waited for the doubts, in 6 takes of 10. It now overrules those too.

## What is left

D may have gone on without A or B before its snapshot, and still keep for B. Its start then needs neither of them. These two histories differ only in the steps in bold.

1. The link between A and D fails, and D drops A from its list.
2. **B and D are snapshotted. B acknowledges a write, of which only A and D hear.**
3. A dies, and B and D stop. **Both are restored.**
4. D starts. B is its one silent keeper, and C and E serve.
5. B starts. A is its one silent keeper, and C, D and E serve.

After step 3, the disks of B, C, D and E are the same in both, and only A knows better. So every rule gives step 5 the same outcome in both. Without the bold steps, it is one node that starts beside one dead machine,
in a cell whose other nodes all serve, and that is promised to need nobody. The same holds if D had dropped B, and kept for it in the moment before it listed it again. Its plain twin is more common: B is off for a day, A dies, D restarts, and B returns.

This rules out serving one history and refusing the other. It does not rule out refusing both, which the last row of the table does, and `--strict-start` too. We kept the promise: the twin needs only ordinary faults, and the loss needs two
restores, a death and a cut. [The guarantees](../../docs/reference/guarantees.md#restored-disks) state the limit.

Two more cases pass. Hearsay is not passed on, so a third restore, of A, is that of every disk that knew. And until version 5, D [compares positions alone](../bugs/hearsay-compares-positions-alone.md), so it misses a snapshot from a history that an earlier restore of B has ended, if that had got further.

## How it is tested

`identity.TestEveryOrderOfTwoRestores` tries the 120 orders in which B stops, A dies, D is restored, D restarts and the lists shrink. Without hearsay an old B is admitted in 6, and with it in none. A sound B needs nobody
in the same 74 either way, and one that trusts disks is admitted in the same orders as before. The model first let two seconds pass after each event. It then found nothing, since D had dropped B, and that gave its snapshot away.

The simulator now runs at version 4, but for the quarter of its seeds that allow nothing new. It has a planted bug for the telling and one for the storing. Its checker of needless waits is unchanged.
Of the two histories above, the plain one goes on in `sim.TestRestartsInTurnBesideADeadMachineNeedNobody`. The bold one lost its write in 10 takes of 10, and waits in `sim.TestAStrictStartCatchesWhatNoKeeperWasTold`.

Once, on five real processes, only A saw B's position before B was restored. The other three restarted, and A was killed. B waited for A, and in a build without hearsay it did not.

## Details that the manual leaves out

These hold for 0.2.0.

### Restores that are not caught

- **The node is alone in its cell, or every disk that knew better is restored too.** That looks exactly like a power loss. What a disk knows can lag by 0.2 s.
- **The last disk that knew better is silent, and another that knew was restored and started without hearing from it.** That one can pass its start only if it had gone on without the silent disk or the node, as after a cut link.
  The node's start then [looks like one restart beside one dead machine](hearsay.md#what-is-left). With `--trust-disks`, or before cluster version 4, two restores can pass in other orders too.
  If the silent disk returns and finds two restored, it sets aside each replica with writes that the database lacks, and status is at risk until you purge those.
- **You [confirm](../../docs/guides/recover.md#when-a-node-waits-for-a-witness) the node by mistake.** Each disk that knew better sets its replicas aside when it returns, however much has been written since, and status says so.
  If no other node has gone on with the confirmed one by then, that one gives way instead.
