# Kills left gaps in the backup beside a sound bucket

Status: fixed

**How it showed.** Kills and moves left listed gaps, twice in builds whose checkpoints came early. A leader that is killed loses the changes of up to five seconds from its buffer, and the next one
has them sent from a replica's log. But nothing obliged any replica to keep them.

**Causes.** In the simulator, kills and moves at random left a gap in 2 of 80 runs with the ordinary thresholds. Scenes in which the savers are late show five ways, each at its first seed (`sim/backupgap_test.go`).

| Way | Why |
|---|---|
| A checkpoint after a move | Entries can join a chain only from the chain's own end or from a base record, which says what the last change before them was. A replica that came later has only the second, and each checkpoint replaced it. So the entries were there, and of no use. This fits the early checkpoints |
| A log that turns over | It kept an eighth of its limit beyond what the files needed, whatever was saved. A restart also dropped each stream's oldest entry |
| A clean stop | It freed the whole log |
| Quick moves | Each newcomer begins with a copy of the file, so each move took one of the logs away |
| Copies for followers that were behind | They replace those followers' logs |

| Option | |
|---|---|
| Keep the whole log while backup is on | Mends two of the five, and by estimate costs a busy node 100 MB for the places of entries |
| Keep the last minute | Another threshold |
| Every replica buffers and uploads | Three times the cost of each write's backup |
| Join by content alone | Changes that undo each other would give wrong answers again |
| **A change stays where its commit put it, in the logs of a majority, until it is saved** | Chosen |

**The fix** (`commit.UntilReleased`). A stream remembers its earlier base records, which a start finds again in the log, and the log holds them and their entries until they are released.
A leader's saver releases what the archive has. A follower's asks the leaders, and only about replicas that have been checkpointed since. Until then a move does not demote its old voter,
and a follower that may have such a change is sent entries instead of a file. No format has changed.

At first a node held nothing until its saver had started. `TestNoGapFromCopies` showed a returning follower free its log in that moment, so a node now holds from its start.

**Cost.** A move can wait for the next pack, which is five seconds at most, and a clean stop with backup on leaves some log.

**What remains,** since no write may wait for the bucket: nothing is held while the store fails, for a database that has been unsaved for a minute, or in a log that is seven eighths full. [Full disks](full-disks-and-a-kill-leave-a-gap.md) were mended later.
Entries that were spilled [are held too now](votes-use-up-a-full-log.md). A damaged file may be replaced with its log. A gap then takes a kill as well, and is listed.
