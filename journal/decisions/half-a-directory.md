# When a log and its files are from different times

A file's hashes say at which checkpoint it stands, and a file that does not fit its log is left untouched.
A log that is set aside goes only with a purge, or when the node's own log has all that it has.
An unusable file gives entries up only once a majority with usable files has them.

**The problem.** Repair had been made safe against whole disks that come and go. But a data directory has two halves, and
operators handle them one at a time. Simulator scenarios did that on all three replicas, with ten seeds each:

| Slip | What happened |
|---|---|
| `log/` from a backup, and then the real one again | Replay wrote old deltas over the newer files. In 5 seeds no disk had the last write, and in 1 more the database never served again |
| `db/` from a backup, and then the real one again | The log had recorded the files as damaged. In 4 seeds the database never served again |

Package tests showed that a set-aside log was deleted as soon as its set had no files, whoever had taken them.

## Telling the two apart

Our wrong guess was that the running checksum covers this. It does for a file at rest. A blurred file cannot be checked
until replay has ended, and by then it has been written.

| Option | Verdict |
|---|---|
| Replay nothing until the witnesses have answered | No help when all were restored, which is the case that loses data |
| Replay into a copy | Doubles the I/O of every start after a crash |
| **The index and version of the last sync, beside the hashes** | Chosen. It is 32 bytes in a sector that each checkpoint already wrote |

A file that is beyond the log's commit index proves that the log has forgotten, so the node retires. One that is behind the
base is faulty rather than damaged, since damage is recorded and would outlast the right file's return. At first that made it
silent, and the simulator no longer caught a planted bug that skips the file's sync. It is now logged and counted as damage is.

Not covered: a log that is less than one checkpoint old passes. Replaying all of it leaves a blur that the real log
repairs, but a replay that is cut short may not. [A later change](whose-disk.md#an-old-log) catches such a log at the start.

## Giving entries up

[The first rule](self-repair.md#files) was that another replica had made a later entry from its own file. Two scenarios
broke it. A leader sends an entry before it has synced it, so both followers could drop a write that a power loss then took
from the leader: 10 seeds of 10. And two followers could both let go, which left every write on one disk.

- *The leader vouches for what it has applied.* 13 of 100 seeds still failed. A follower with an unusable file asked only
  for a file, which a leader with an unusable file declined, so it never got the entries. And after a crash a replica pulls
  from its commit index, which may be lower than what it had applied.
- *The same, with both mended.* 10 of 400 still failed: the one usable file was on the node that was then left sick.
- *It vouches for what a majority with usable files has* (chosen). None of 400 failed. The price is that while two files
  are unusable and cannot be replaced, their entries are spilled without a bound but the disk's.
