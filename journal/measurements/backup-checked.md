# Backup, checked from outside

The promises of [the manual](../../docs/reference/backup.md) and of the design were listed first, and tried on real processes with versitygw and with a directory, on two CPUs of a busy machine.
Most of the faults below were then suspected from reading the code, and shown with real processes before they were mended. The gap was found by chance, in the run for retention.

## What was wrong

| Fault | Cause | Now |
|---|---|---|
| After an undo of a migration was interrupted and resumed, `--undo` said "Restored" and did not bring the writes back | The leader goes on with an order for 15 s after its request has ended. Both orders committed, and the second's receipt pointed at the first's result | A leader carries out a database's orders in turn, and a repeat is known by its state for migrations too |
| A restore to a wrong state, interrupted, committed after its correction had succeeded, and took an acknowledged write with it | The same; the larger download ended last | The same. An order that finds another receipt than it began with starts again, if anyone still asks. That is for a leader that was replaced meanwhile, and has no test of its own |
| One kill, with a sound bucket, left a gap of 0.13 s and the state `failing` | A base went up before the pack with the changes that led to it. The next leader mends only the newest base's chain | Those changes go first, from the buffer or any replica's log. It can cost an early pack for each base |
| Moves between cells, with a sound bucket, left the note of a lost object and the state `failing` | The view of other cells' packs has only the databases that the node leads, and one had left while it was read | A plan that outlasts its leadership is dropped |
| A drill ended `ok` after 6 of 9 databases | It left out those whose leader had changed since the request | A request covers what a node takes over in the next hour, and nodes pass it on with the status. So a move within that hour costs a second reading |
| `--before-migration` advised `--migrate` for a migration that was not withdrawn. That dropped the writes since, and ran it again | One check served all restores | It is refused, and says to withdraw |
| A migration that ran after a restore in place could not be undone | It was run as for a new database, which gets no bookmark | It gets one |
| After an interrupted restore with `--migrate`, the database lacked a migration while `flotilla migrate` exited with 0 | The request told the directory, and the order had outlived it | The leader does. If it dies just then too, the command must be repeated, as the manual says |
| A resumed undo said that a database "was created with" the migration, in 2 of 10 starved runs of the first fault's test | The interrupted order committed between the reads of the ledger and of the bookmark | The ledger is read again before that refusal |
| An idle database's history ended at its last write | Milliseconds were compared with microseconds | It reaches the present |
| The refusal over 256 MiB said to undelete "with `--at`", and after `--before-migration` or `--undo` nobody knew the bookmark | | It gives both commands whole. Only a cluster at version 1 still refuses, and no test runs them there |

For the overlapping orders, letting the later cancel the earlier was rejected: two live requests would cancel each other for ever.
For the gap, mending older chains would need the log to outlast the crash, and the order of uploads does not.

## What held

| Promise | Trial |
|---|---|
| Restores and forks are exact through faults | Five nodes, 70 s of kills, pauses, cuts, wipes and power losses of one node and of all. Six databases had a keyed writer and an interactive one, and each row named the row before it. Among 6,083 writes, 181 restores and undos went to random moments. Every write followed a row that the record allowed, and so did the ends of 90 forks at random moments. After the fixes it held on a directory too, with larger rows and 247 restores |
| Keys stay spent, tokens stay as they are | Of 917 repeated keys none was applied again: 702 whose rows were taken back got `IDEMPOTENCY_EXPIRED`. A revoked token stayed revoked. Open transactions ended, but a read-only one kept its snapshot |
| Recovery | With every node wiped, all 96 databases came back with their last rows, and the writers' tokens worked |
| Undoing a migration | 80 databases, interrupted six times with a kill between, resumed, and taken back |
| A bucket that is cut off, hung or full | One after the other, with a rolling restart, a kill of all and a power loss of all. Never `ok` when asked, and afterwards 60 of 60 moments were right |
| Retention | With `--keep 12s` for 75 s, under kills, 88 of 88 states of ten seconds before were right, while the first 50 s were swept. A sweep waits for a look at the chain, so the run must keep asking for the status |
| A new secret | By the manual's steps, the old one then opens nothing. A `rekey` in the wrong step gives `failing` after the last, and going back a step mends it |
| Archives of e15158e | Recovered, and continued in place after a kill of all nodes: 30 of 30 moments, a restore, a drill, an erasure and a `rekey`. A database that it had deleted must be asked for by its bookmark. Its nodes do not talk to today's, so that upgrade does not roll |
| Damage | Each object of a small archive was removed, and then corrupted, before a recovery. That was right or did not exit with 0, but for the loss of the newest, below |
| The interface, the demo and the console | Each request, field and command is there. The metrics and the console, in Chromium, show the state |

## The loss of the newest object

Once no node was left that knew of it, the loss of the newest object of its kind looked like lag: the listing is the only index, and was just what it had been before that upload.
Without the last pack a recovery lacked a write, without the last list a migration, and without a database's last settings a revoked token worked again. Each time it exited with 0.
Reading the code for the fix showed four more ways to the same end: a run's *first* pack, whose loss leaves no hole in the numbering; the only mark of a deletion; a rescued root's old list,
which stood in for a damaged new one; and a revocation that was acknowledged up to five seconds before it was saved.

| Option | |
|---|---|
| Each object names the one before | Says nothing of the newest |
| One head object that is overwritten | Needs a single writer, and its own loss is the same problem |
| Everything twice | Doubles 37 GB an hour |
| **A marker after each upload** | Chosen. It doubles the requests that write, and adds a listing for each node's packs. A pack's marker is its footer, 120 bytes a database, so a loss is blamed on just the databases that it hit. A document's is a full copy, so tokens go on working |

An upload counts as saved only after its marker, and a marker is deleted before its object. So a marker alone proves a loss, and a crash proves none. Leaders and stewards add the markers that a crash or an earlier build has left out.
Earlier builds also leave markers behind when they regroup, so a missing base or log counts only if the history does not reach as far without it. `TestTheLossOfAnyOneObjectIsHarmlessOrShows` removes each object in turn.

A revocation now waits for the archive. It cannot depend on it, since a leaked token must be revocable while the bucket is away, so after four seconds it answers with a warning.
If every node is then lost before the bucket returns, nothing that survives knows of it, and no design could: hence the warning at the time, and a reminder from `recover`.

Stewards now verify deleted databases, and `--dry-run` measures the difference as the restore would.

## Limits that remain

- An object that is lost together with its marker, as when a whole bucket is rolled back, still looks like lag. The points that a recovery reports are true all the same.
- The design's fence does not exist: see [restore-in-place.md](../decisions/restore-in-place.md).

## Not checked

The bars at month end and with 6,000 databases; an outage of ten minutes; cells, rescues and `conflict`; truncated objects, beyond the existing tests; the hourly, daily and monthly work on real clocks;
wrong clocks; the alerts in a real Prometheus; databases over 300 MB; any S3 service but versitygw.

## A false conflict

The simulator later showed a leader declare a conflict, and so stop all saving, over a log of its own term that it had not written. Any replica may mend a chain, even at the request of the leader before.
Such a log is now taken for the leader's own if it bears a stamp from the life of its process (`TestAFollowersMendIsNoConflictForANewLeader`).
