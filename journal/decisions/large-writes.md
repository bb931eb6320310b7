# Writes and results that are larger than memory

**Problem.** A call could change 256 MiB, since its pages were in memory three times, though a database may have 4 GiB. At 1.6 GiB an index, `VACUUM` and `DROP COLUMN` all failed.

## Replicating one

| Option | |
|---|---|
| One unit of many pieces, assembled on the disk | Holds the shared log for its whole length, which may be more than the log's size |
| A side file that one entry names | The first design. It needs a transfer, a rule for acknowledgements, collection of orphans, and answers for a file that rots or is missing: in catching up, salvage, setting aside and rescue. Backup needs a base at exactly that entry |
| A redo journal in the file, copied home by ordinary deltas | No new format, but the file is no database until the copy ends |
| **Stage in the file's own tail, then move** | Chosen |

SQLite goes by the page count in the header, and never reads what follows. So ordinary deltas append the new pages there, and a last one of 11 bytes a page says which old pages they replace.
The argument for safety is short, since Raft, the log, checkpoints, catching up, salvage and backup see only deltas, as before:

1. Each staging delta leaves every byte of the old file as it was. So every state before the last delta is the old database, to any reader, stock SQLite included.
2. The last delta is one unit, and takes effect whole or not at all.
3. It follows the others in one log. So whoever has acknowledged it has them, in its log or its file.

Added pages are staged where they belong, so an index needs almost no move. The price is that a rewritten page is written four times (log, tail, hot file, fold), against three with a side file, and that backup uploads it as a change and again as a base.
A header that states no page count, as in an empty file, would let SQLite see the tail: `staged.Prepare` rules that out.

## Running one

Making every connection able to spill would have cost small writes their borrowed pages ([one-copy.md](one-copy.md)). Always running an overflowing call again would not serve interactive transactions, and migrations are such.
So a database of 224 MiB or more gets a connection that can spill, and a smaller one runs the call again on such a connection.

SQLite has one setting, for the whole process, of when a statement journal goes to a file, and it is also the size of that journal's allocations. It was "never", and a second `UPDATE` of every row in one transaction ran out of memory.
It is now four pages, and small databases get a file in memory (`subjournal.c`), so that a full disk does not stop their `DELETE`s. In four alternating runs a posting took 62 to 68 µs with that, and 68 to 78 without: no cost that the noise would show.

## Results

A cursor's first line has its baton, which is known only when the call has ended, and no row may be shown before its commit. To suspend a statement between fetches would therefore serve only plain reads,
and would let a slow client hold a snapshot and a thread. So the statement runs to its end, its further rows go to a compressed temporary file, and the response names that. The node that has the client downloads it as it would an export.
The router and its messages did not change. The price is the wait for the first row.

## Checked

`sim.TestStagedSeeds` stages a quarter of the writes, a block or two at a time, under all the simulator's faults. It passed 4,300 seeds, and runs 60.
In `test/large`, three nodes on ext4 images lost power eight times, the leader alone or all, at a quarter, three quarters and the end of staging an `UPDATE` of 226 MiB, and just after its answer.
The first six left nothing and the last two all, the replicas agreed each time, and the backup had no gap.

The runs below are single ones, on two CPUs of a busy machine, with a log of 256 MiB. The neighbour wrote every 10 ms, and none of its writes failed. Its p99 beside nothing was 5 to 10 ms.

| | 1.9 GiB, one node, tmpfs: time, peak memory, neighbour's p99 | 400 MiB, three nodes, a disk: time, neighbour's p99 |
|---|---|---|
| `INSERT` of all rows | 28 s, 546 MiB, 9 ms | 17 s, 18 ms |
| `UPDATE` of all | 27 s, 322 MiB, 9 ms | 12 s, 21 ms |
| `CREATE INDEX` | 26 s, 345 MiB, 13 ms | 4 s, 13 ms |
| `DROP COLUMN` | 28 s, 273 MiB, 10 ms | 13 s, 23 ms |
| `VACUUM` | 46 s, 490 MiB, 13 ms | 5 s, 24 ms |
| The last four as migrations | 28 to 31 s, up to 515 MiB and 16 ms | Without `VACUUM`, and with two `UPDATE`s: 5 to 17 s, up to 23 ms |
| Export | 22 s, 97 MiB, 16 ms | |

Of the three nodes none passed 752 MiB, which the `INSERT`'s first attempt took. `flotilla sql` printed 1.04 GB of CSV in 53 s at the leader and 59 s through another node, the first row after 16 s, in 44 MiB; the nodes peaked at 223 and 116 MiB.

`large.TestMaintenance` ran once at 1,950 MiB, on three nodes that shared four CPUs and the disk of a busy machine, with the same log and neighbour. Its p99 beside nothing was 13 ms.
The memory is the most that any node had had by then.

| | Time | Peak memory | Neighbour's p99 | As a migration |
|---|---|---|---|---|
| `INSERT` of all rows | 42 s | 547 MiB | 31 ms | |
| `CREATE INDEX` | 14 s | 547 MiB | 8 ms | 19 s, 571 MiB, 25 ms |
| `UPDATE` of all | 36 s | 547 MiB | 12 ms | Two of them: 59 s, 571 MiB, 16 ms |
| `DROP COLUMN` | 42 s | 547 MiB | 25 ms | 56 s, 613 MiB, 41 ms |
| `VACUUM` | 17 s | 571 MiB | 19 ms | 58 s, 706 MiB, 24 ms |
| 1.8 GiB of CSV | 45 s | 706 MiB | 21 ms | |
| Export | 5 s | 706 MiB | 30 ms | |

During the migration that dropped a column, 48 of the neighbour's 3,714 writes were refused because a node was overloaded. The cause was not found. No other call failed. Together the nodes took up to 21 GB of disk.

Not measured: a cloud's disk, and any of it at month end. A write of up to 256 MiB to a small database still goes as one delta: with that small log, one of 226 MiB had 147 of the neighbour's 709 writes refused.

## Details that the manual leaves out

These hold for 0.2.0.

### Large writes

| While it runs | |
|---|---|
| Reads | Go on, and see the state before. During a restore they wait instead, and can get `NOT_APPLIED` |
| The database's other writes | Wait for 15 s, and then get `NOT_APPLIED` |
| Other databases | Come first, for the CPU and the disk |
| Time | The call's 30 s grow by as much for each 64 MiB that it reads or writes, up to twice the database. Staging counts neither there nor against a key's lifetime. Give your client a timeout to match, and an [idempotency key](../../docs/reference/other-clients.md#retrying) if you may repeat the call. Give `flotilla migrate` a longer `--stall-timeout` |
| Disk | Each replica needs twice what the write rewrites, and once what it adds. The leader needs up to six times what is rewritten free, for temporary files: 12 GiB to `VACUUM` 2 GiB. Else it gets `NOT_APPLIED` |
| Its size | As listed, it includes what is staged. If the write fails, that is cut off again, at the latest with the database's next call. SQLite ignores it in a file that was copied or salvaged meanwhile |
| [Backup](../../docs/reference/backup.md) | Saves the staged pages like any changes, so every moment stays restorable |

An interactive transaction may be as large, within `--max-transaction-time`. It gets `NOT_APPLIED`, and must start over:

- once, if it is the first to outgrow memory in a database under 224 MiB;
- if it is left open by a call that has also committed a large write.

### Large results

- One row may still have only 32 MiB. So may all steps' column names and first 2 KiB together. A node keeps 64 such results at once, and half of them for one database; without room, the call gets `NOT_APPLIED`.
- Keep reading: a pause of 30 s closes an HTTP connection.
- If the node that has the rows is lost, the cursor ends with an `error` entry, `OUTCOME_UNKNOWN`. The rows of a step are whole only once its `step_end` has come.
  A node with many slow readers passes large rows on in pieces. Half a row can then precede that entry, or the socket close.
