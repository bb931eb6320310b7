# Splitting the engine

**Decision.** The engine is five parts (`peers`, `wal`, `files`, `catchup`, `election`) under a core that steps Raft.
A part owns its state and calls back only through a small interface. The code was moved first, with the simulator's
fingerprints unchanged, and changed afterwards.

**The problem.** `Engine` had 41 fields and 234 methods in 26 files. Most of [bugs.md](../bugs/earlier.md) is two mechanisms
meeting: `frozen` meant five things, an election's state was set from six files, and eleven functions each judged the
log's pressure by a fraction of its own. An earlier attempt had moved leaves (`wire`, `entries`, `rate`) into
subpackages. That shortened the package and changed nothing, because all decisions stayed on one type.

**Options.**

- *Parts that take only ids,* and look a group up for each call. Every entry would pay for map lookups in two more
  places, and each part would need a map of its own for 600,000 idle replicas. Not built. A group holds a
  `*wal.Stream` and a `*files.File`, whose fields only their package can touch.
- *Parts that return a list of effects,* as Raft's `Ready` does. That suits `election`, which is now pure. For files it
  would turn each chain of sync, record and rename into a state machine in the core, which is what we wanted out of
  there. They call a small `Owner` instead.
- *A package for the leader too.* Leading is the `RawNode`'s progress, the members and the proposals all at once; the
  interface would have been the group itself. It is a type in the core, as are `follower`, `proposals` and `requests`.

**How the move was checked.** A fingerprint covers every frame and event of a run with its time, so it changes if two
jobs start in another order or one more random number is drawn. The first build that compiled matched 2,998 of 3,000
seeds. The other two differed because a founding on an engine that had already stopped was now refused at once. With
that put back, all 3,000 matched. Nothing else would have given that confidence in a rewrite of 5,600 lines.

**What the enums showed.** Writing the table of a replica's states turned up a transition that nobody had intended: a
replica that hit a bug while its file was being swapped was brought back to life when the swap ended. It stays broken
now. A recovery had four flags and a deadline that doubled as a fifth, for five phases.

**The log's budget.** The fractions were 1/4 twice, 1/2, 0.6, 5/8, 3/4 twice and 15/16 twice, besides those of patience
and retention. They are now four marks in `wal/budget.go`. The 1/2 went with the rule that dropped a damaged replica's
entries, and 5/8 became 0.6. The rule is the same for every stream: too old, so checkpoint; cannot, so spill. Before,
only a stream with nothing to checkpoint could spill, which is how one file that could not be opened stopped a node.

**What it cost.** f167726 against the split engine with all the fixes that followed it, alternately on a machine that ran nothing
else, at quarter size and with data in memory. CPU per write in µs, then p99 in ms, for each run:

| Load | f167726 | After |
|---|---|---|
| 15,000/s, at 45646b3 | 219, 180, 177; p99 76, 45, 43 | 204, 212, 194; p99 72, 232, 57 |
| 30,000/s, at 45646b3 | 151, 123, 133; p99 1,155, 79, 113 | 133, 139, 138; p99 112, 143, 128 |
| 20,000/s, at f9edb26 | 188, 162, 167, 177, 174; p99 107, 61, 132, 75, 74 | 169, 164, 165, 171, 174; p99 79, 69, 69, 81, 87 |

The first two rows looked like a loss of 4 to 13%, and one new run refused 0.45% at 15,000/s. But each build ran its own load
generator there, and the old one's runs differ by more among themselves. A profile showed the rounds unchanged. The last row has
one generator for both, and shows no difference: medians of 174 and 169 µs.

**A stranger's reading.** A reviewer who had seen only docs/internals/architecture.md said, from one package each, who may start an
election, when the log is freed and when a file is thrown away. The answers were right but incomplete. "Admitted", "stream" and
"checkpoint" were not defined, and the comments left out clean stops and the deletions at a start. Those are mended.

**What it does not do.** The core is still about 3,000 lines, and `group` is its largest type. The constants are gathered
by part, but few come from the machine yet: the rates of replay and recovery are multiples of a chunk, and belong in a
budget for the disk.
