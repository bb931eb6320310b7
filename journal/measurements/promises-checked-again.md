# The outside check of repeats, large writes, tenants and moves

**The problem.** The documents have gained promises since 4e004ad. Someone who had not read the server extended
[the recorder and its judge](promises-checked.md) to them, and then followed the manual as a new user. Each node has its own network
and disk, and the judge reads only what clients sent and got. It catches each of 21 lies that were planted in a good record.

| Commit | Runs | Failed | Faults | Acknowledged writes | Checked reads |
|---|---|---|---|---|---|
| ce2ee2c to 3eedfbd, aimed at one thing each | 44 | 10 | 870 | 168,842 | 98,066 |
| f26e49a | 22 | 1, on usage | 273 | 72,439 | 88,311 |
| 7d0a4ea | 22 | 1, on usage | 286 | 84,355 | 101,474 |
| 19d29c0 | 22 | 1, on majorities | 290 | 71,615 | 85,807 |

The first row leaves out runs that were cut short, and two whose output was overwritten, of which one failed on usage.
No run showed a lost or doubled write, or a stale read. The last failure has the marks of [a restore beside a stand-in](../decisions/restore-beside-a-stand-in.md).
Its two databases without a majority could not be read, so their writes were not checked.

## The promises

The counts are of the three whole rounds.

| Promise | Tried on | Result |
|---|---|---|
| A write without a key is never applied twice, or refused yet applied. Its answer is that of the run that committed | 109,465 writes, of which 764 waited through a fault | Held |
| A staged write leaves all or nothing | 27 faults in the middle of staging, at 240 MB, each followed by a scan of the large tables | Held |
| A large cursor is whole and of one state, or ends in an error or a broken connection | 31 whole and 17 cut, of 64 MB, over HTTP and WebSocket | Held |
| After a suspension nothing commits, and a resume ends it | 1,243 | Held |
| A revoked token that the cluster issued opens nothing. The judge used to excuse a `GET` | Every run | Held |
| A database that moves between cells keeps its data, and arrives | 358 moves | Held |
| After a cancel's 200 nothing commits | 446 | Broken, and mended in part |
| Usage counts nothing twice | Most runs | Held |
| Usage lacks only what a crash took | The same | Broken in three ways |

Not checked: zones, pressure and weights of cells, `REGEXP`, the Go driver's repeats, large migrations and restores, and the minute that bounds a crash's loss of usage.

## What it found

| Find | How often | Now |
|---|---|---|
| A cancelled call committed: its leader failed, and the forwarder sent it to the next | 3 of 16 cancels | Mended in f029ad3 |
| The same, if the client repeats it under its key | 2 of 45 | Open, and stated in the manual. The whole rounds do not send that repeat |
| After a move, usage lacked the counts at the old cell | 57 calls for 143 | Mended in ff24322 |
| A change of leader loses the counts of calls in flight | 817 for 820 | Open, and stated in the manual. The judge still fails it |
| After moves and a power loss of all nodes, usage lacked 7 to 17 calls made since the restart, and named no silent node | 3 of 17 runs | Open. They were missing after some 12 s; whether they come later is not known |
| In such runs, copies of a part of the directory were still set aside 15 s after the faults | 2 of 17 | Open. The manual allows it, and nobody watched for longer |

## As a new user

On three nodes:

- **A dump** with FTS5, a trigger and a generated column came back with the same rows. But nothing in the README or the first steps led to imports, which is mended.
  The error for a gzipped dump does not say that it is compressed.
- **A runaway** was found, cancelled and suspended with the manual's commands.
- **The secret** was changed under a light load, with the backup on. All 1,396 writes succeeded, the slowest in 0.26 s, and usage stayed exact through the nine restarts.
- **`VACUUM` of 2 GiB** was refused after 32 s on volumes of 9 GiB, which the guide's "twice the largest database" had called enough. Temporary files may have only
  half of the free space, so the guide now says six times. The error still does not say how much is needed. With 16 GiB at the leader, in tmpfs, it took 28 s, at most 6.6 GiB
  of each volume and 546 MiB of memory. Another database's slowest write took 70 ms meanwhile, and the replicas ended identical.
