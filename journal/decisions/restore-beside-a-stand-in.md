# A restore beside a directory that stands in for a volume

**The problem.** One run of [the outside check](../measurements/promises-checked.md#with-keepers) had three violations, and its record was deleted unread. Two
others left databases without a majority, so that nobody had checked those for lost writes. Either could have hidden a wrong answer.

**The search.** 175 runs of e15158e with the lost run's flags: five nodes, 35 s of faults, and about 450 restores and 150,000 acknowledged writes in all.

| Seed | CPUs for a cluster | Runs | Held |
|---|---|---|---|
| The lost run's | 1 | 55 | 55 |
| The lost run's | 0.3 to 0.4 | 61 | 61 |
| Random | 0.7 | 59 | 57 |

A seed fixes less than we thought. The check draws numbers while it waits for a write, so the one seed gave over 20 different sequences of faults.

Both failures were the case below. One had exactly three violations: the cluster is not healthy, and two ledgers cannot be read. So that is
probably what the lost run had, which cannot be proved. No run had a stale read or a lost write.

## What happened

1. Three of five nodes fail. A and B sync a few more batches and record each other's positions. None counts, for want of [keepers](keepers.md).
2. A is restored to before that, and B starts on an empty directory in place of its volume.
3. The three return. A is admitted, since one keeper may be silent, and it has indeed forgotten nothing that counted.
4. The groups replace B's replicas by new ones on the directory, and the cluster is healthy.
5. B's volume is mounted over the directory, which loses that disk. The volume has seen A further on, so A retires in the same moment.

A database on both A and B has then lost two of its three disks at once.

## No write was lost

Each acknowledged write is on A or on the third replica. A's copy is set aside with its log, and a rescue takes the furthest copy, in service or not.

A scene of just these steps cost some majority in 20 runs of 21. `db rescue --all` then made 50 databases anew, in under a second each time that we looked, and the judge, which
allows no loss, found none. Two of the runs failed on something else: a client went on asking to delete a database by the id that it had before its rescue.

## The remedy

It was left at first, since the first three of these are wrong.

| Remedy | What is wrong with it |
|---|---|
| An admitted node ignores every late objection | The same objection is the only sign that A *and* one of the three were restored. The objector may then hold the last copy of a write, which A would help to overwrite |
| Groups keep B's old replicas until that disk has answered A | In steps 2 to 4 all disks are as if B's were destroyed and A had only restarted. That must heal without an operator |
| Keep both of B's disks as voters | The volume and the third replica are two of four |
| Keepers also store which position has counted, and object late only to that | It is exact, but needs a new record and a sync after the last write of each burst |
| A retires later, once its groups have healed | By then they have gone on from A's history, so the rebuild saves nothing |
| The volume retires, as after a false `node confirm` | It warns of lost writes where there are none, and leaves copies for an operator |
| **A volume that has been stood in for counts as silent** | Chosen |

The fault of the first row does not apply to such a volume. Its groups have already gone on as if it were destroyed, and one destroyed keeper is within what
[the proof](keepers.md) allows. So A logs a warning and goes on (`identity/standin.go`). All of these must hold, and otherwise it retires as before:

- A had seen that volume, has since heard another disk of its node, and shares a group with that one.
- That was after A's log had parted from what the volume remembers. A snapshot from the time of the stand-in is caught like any other.
- A's start passes without the volume, and without an operator. If all start together, the volume is the one keeper that may be silent.

Two details were needed. A witness takes a lower position for a late frame, so A skips past the volume's before it vouches for it. And until the volume has synced a later one,
it counts as a keeper of nothing. No format changes, and the volume's node may run the previous build.

**What it gives up.** If two disks are restored together, and the only one that knew better is unmounted for so long that its replicas are replaced, its return no longer retires them.
The writes that only those three had were gone from the groups before, too.

**Tests.** `sim.TestAVolumeThatReturnsDoesNotRetireASecondDisk` and `sim.TestAVolumeThatReturnsAsAllStartDoesNotRetireASecondDisk` lost the majority in 30 takes of 30 without the rule, and in none of 300 with it.
`sim.TestAVolumeThatHasReturnedObjectsToALaterRestore` holds its limit.
