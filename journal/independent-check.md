# The independent check

[`test/independent`](../test/independent) was written from the documents and `flotilla --help`,
without reading the server or its other tests, and imports nothing from them. A second author, who
had not read them either, reviewed it, extended it, and ran it [at full load](#runs-at-full-load). A third did
the same after the work on failover and recovery: see [the latest runs](#after-the-work-on-failover-and-recovery).

    go test ./test/independent                                       # nine faults, about a minute
    go test ./test/independent -v -timeout 0 -faults all -for 20m    # all of them, shuffled by -seed
    go test ./test/independent -v -timeout 0 -run Promises -faults all -for 8m -keep -disk 16G -patience 4m \
        -node-cpus 0,1,2,3,4,5 -month-end '--rate 15000 --scale 0.05'   # under the month-end load; 30 GB

A failure keeps `record.jsonl` (every request, answer and fault), `violations.txt`, the nodes' logs
and their disks. Power loss needs root; without it those faults are skipped loudly, unless `CI=true`.

## Method

Five nodes run with a secret, each on its own ext4 image, and talk through relays that can hold back
either direction of any link. Calls arrive open-loop at random nodes, as pipelines, cursors and
WebSocket requests. Some outwait a pause, and some hang up within milliseconds.

Each of 40 *ledgers* is an append-only table with no key against duplicates. A row holds a
`random()` that the write returns, and a trigger folds it into a running hash that reads return. The
rows in the final **files**, read by the stock `sqlite3`, are therefore the order of all writes, and
every answer names one point in it. Linearizability is then decided exactly, with no search. Creates
and deletes race on a few names, and Porcupine checks those.

Between faults the check waits for `flotilla status` to exit 0, as an operator is told to, and for
one write on each ledger. It waits for nothing else before it destroys the next disk.

## Promises

The rule in brackets is the word that starts a violation's line. A promise held in every run that
tried it, unless its row names a [violation](#violations-found) or that table says so.

| Promise | Where | Check |
|---|---|---|
| An acknowledged write survives crashes, pauses, cuts and power loss | guarantees 1 | It is in the files, with the values it returned (`lost`, `result`) |
| It is on a *majority* of disks | 1 | `power-then-minority` boots only some nodes after a power loss; wipes follow writes at once |
| A minority's failure does not stop a database | 1 | `stay-*` faults last until every ledger has taken a write; violation 8 |
| One order; byte-identical replicas | 2 | SHA-256 of all `NAME.db` after SIGTERM, the benchmark's too; at least three each (`replicas`); `integrity_check`; `verify` |
| Reads are linearizable | 3 | A read is a prefix of the final order (`dirty`), ends between writes (`torn`), and respects real time (`order`) |
| So are constraint errors, exports and reads in transactions | 3 | The same rules. Writers race for a `UNIQUE` value; exports are opened with `sqlite3` |
| So are 404 and 409; a deleted database never returns | 3, api | Porcupine (`names`); no ledger ever gets 404 (`protocol`) |
| A delete frees the space | interface | No file of an unlisted database remains (`leftover`); violation 7 |
| A refused write was not applied | 4 | `refused` |
| An unknown write is whole or absent | 4 | `torn`, for writes of up to 12 MB |
| A keyed write is applied once, and repeats return the first result | 4 | Retries, races and repeats up to 9.5 minutes later (`twice`, `result`) |
| The same key with another body is refused | interface | `protocol`, `refused` |
| A lost transaction never autocommits | 4 | A write follows each failed step, and replays spent batons (`refused`, `invented`) |
| Transactions are serial, never get `SQLITE_BUSY`, and read-only ones are snapshots | clients | A transaction writes directly after what it read (`isolation`); a snapshot is read twice |
| An idle transaction is rolled back, and writers go on | clients | `clients-vanish` |
| A node that forgot does not vote or answer | 5 | `*-and-vote` and the like leave it alone with two stale nodes; see below |
| It is rebuilt with the same command line, and founds no second cluster | 5 | `status` exits 0, and the files are compared; `wipe-alone` |
| Damage is found and repaired | 5 | Flipped bits in files and log; `log/` or `db/` alone lost or restored |
| A failed sync exits 1; SIGTERM exits 0; nothing else ends a node | guarantees, interface | Every exit is checked |
| A full disk serves reads, and recovers | guarantees | `full-disks` |
| Nodes join, drain and are removed, dead or alive | operations | `replace*`; a removed node boots again with its old disk |
| Each migration is applied once, in order | migrations | Started among the faults, and read from a file of every database (`contents`); violation 9 |
| Read-only, revoked, foreign and forged tokens cannot write | security | Tried throughout, also on rebuilt replicas (`protocol`, `refused`) |
| Errors have documented statuses and start with their code; no 500 | api | Every answer (`protocol`) |
| Without a majority there are no reads or writes | 3 | A node that is cut off from all others answers none (`alone`) |
| Every replica is a plain, sound SQLite file | README 2 | `integrity_check` on a file of every database. The benchmark's books must balance there too, whatever its own audit says (`contents`) |
| A create, a delete and a revocation are durable once acknowledged | api, security | `revoke-and-power` |
| Nodes join and drain under load | README | `fill-and-drain` moves half a node's share there and back. `replace` moves only the first few replicas |
| With two disks lost a database answers nothing, `status` says so, and a rescue restores three replicas | 1, operations | `TestTwoDisksLost` |
| A database with a majority refuses a rescue, and a live node its removal | guarantees, api | `TestRefusals` |
| Bad names, damaged imports and bodies over 32 MiB are refused; using a name creates nothing | api | `TestRefusals` |
| Administration, metrics and profiles need an admin token; tokens expire | security | `TestRefusals` |
| `ATTACH`, `VACUUM INTO`, TEMP, extensions, storage PRAGMAs, `_flotilla*` and system databases are refused | security | `TestRefusals`, with one plain attempt at each |
| `serve` refuses to run without a secret, or on a directory that is in use or another node's | interface | `TestRefusals` |
| Tokens and the secret are never logged | security | The logs of every run (`leak`) |
| Keys hold for writes that change nothing, and their results count towards the size limit | 4 | `TestKeys` |
| The files in `log/` stay within the limit | guarantees | Their sizes, four times a second on every node (`log`); violation 6 |
| A node stays under 1.5 GB, whatever has failed | the aim in the README | The kernel's high-water mark of each process (`memory`) |
| Replicas never differ, not even until a rebuild | 2 | No `verify` shows two hashes at one index, unless a file was damaged on purpose (`diverged`) |
| A node that gets SIGTERM finishes what it accepted | api, `serve --help` | In `rolling` no call gets `OUTCOME_UNKNOWN`, and no connection breaks under a write that ran (`rolling`) |
| Calls go around a cut link | operations | `cut-link`, which also pauses and kills the nodes between. `TestLeaderCutFromItsFollowers` and `TestLeaderHalfHeard` want a write at each node; violation 8 |
| Databases leave a slow or stalled disk; when all stall, calls wait | operations | `slow-disk` and `stall-disk` last until every ledger has taken a write; `stall-and-kill`, `stall-all`, `slow-and-power` |
| A node that was long away catches up; a transfer can be interrupted | operations | `away`; `away-and-interrupted` stops it, a supplier and then all nodes meanwhile |
| A staged copy is never called `NAME.db` | interface | `replicas`, `leftover`; `TestAbandonedImports`; violation 7 |
| A database with a majority works while the directory has none; an unknown name then gets `NOT_APPLIED`, not 404 | interface | `TestInterface` |
| A baton or token opens no other database, nor a later one of its name | security | `TestInterface` |
| Foreign keys are on, FTS5 works, a result over 32 MiB fails its write, and a call that failed records no key | README, api, 4 | `TestInterface` |
| A migration that fails pauses, and leaves nothing | migrations | `TestInterface` |
| SQL arguments are not logged; after SIGTERM `/readyz` fails and a `hrana2` socket closes with 1001 | security, api | `TestInterface` |

Rollbacks are tried with witnesses that are up, that have themselves restarted since, and that can be
reached only after the restored node has run alone; and with a copy of an identity that was given up.

**Not checked here:**

- Torn sectors and disks that lie. Shutting ext4 down drops unsynced data but tears nothing.
- Clock jumps: all nodes share this machine's clock.
- Unwitnessed rollbacks, which may lose writes by design. A rescue under load, or of `_root` or a shard.
- That a key outlives a jump of the clock, or lasts beyond 9.5 minutes.
- Placement: zones, more than one cell, and clusters of one to three nodes.
- The client port: TLS and its renewal, origins, smuggling, `Flotilla-Leader`, the 0.75 s after SIGTERM, and
  every limit in api.md and security.md except those of a body, a result and a database.
- Attacks on the peer port, and disguised escapes from the sandbox. [break-in.md](break-in.md) has some of these.
- Migrations: `--skip`, `--retry`, `--resume`, dry runs, and their pace.
- That elections stand still while nothing fails; the order and pace of recovery; the limit on open files.
- Stock client libraries, the console, `dev`, the fleet commands (`sql --all`,
  `db export --all`, `db import`), `deploy/`, alerts, and upgrades.
- That a quiet database costs nothing, that `status` wakes none, and the README's table of other systems.
- Speed. A recovery may take up to `-patience`, and the `stay-*` faults want one write on each ledger at *any* node.

The seed fixes the faults' order, victims and lengths. Real processes do not replay exactly.

## Does it catch lies?

Every clean run ends by doctoring its own record in 22 ways, and each must break the expected rule:
a write lost, refused yet applied, doubled, halved, invented or reordered; a stale, future, torn or
dirty read; a changed repeat; one flipped bit in a replica; and so on. `TestDoctoredNames` does the
same with seven histories of creates and deletes. The rules `log` and `memory` are not doctored, but fail if they
sampled nothing. No real answer has yet shown two hashes: `diverged` has fired only on a doctored record.

## Review of two repairs to the check

**The rewritten relays.** The first version was never committed, so the two cannot be compared; the present
one was judged by itself. It changes no rule, limit or load. It had one gap: a connection whose dialer it cannot
name passes through every cut, and nothing showed that a cut held. That happens when the dialer has already closed it.
The rule `alone` now fails a run in which an isolated node completes any read or write.

**`replug` removes the mount point.** As strict as before. It acts only after the shutdown and the unmount, and
so can save no unsynced data. If the dead file system did come back, the node would exit and fail the run. But nothing
showed that a power loss lost anything, so each now leaves an unsynced file, and a run fails if all of those survive.

What remains weak: the images are in memory, so a sync is short unless `--slow-sync` pads it. Any sync on ext4
commits all earlier changes to directories, which hides a missing sync of one. The postings of the month-end load are
held against their answers by the benchmark's audit, which is not independent; only their files are checked here.

## Violations found

| | Found on | What | Shown by | Since |
|---|---|---|---|---|
| 1 | `1459552` | After two transactions lost their clients, a database took no write while its load lasted: queued `BEGIN`s of clients that had hung up kept the queue older than the timeout | `clients-vanish` | Fixed |
| 2 | `c22297d` | A keyed write that changed no byte recorded no key, so its repeat undid a later write | `TestKeys` | Fixed |
| 3 | `c22297d` | The stored results of keyed calls escaped the size limit: 93 MB under a limit of 1 MB | `TestKeys` | Fixed |
| 4 | `c22297d` | A node acknowledged its own drain and was killed; it came back `up` for good | `drain-self-and-restart` | Fixed |
| 5 | `9274f26` | With the disks of a database's leader and one follower emptied, `status` said "Healthy" and exited 0 at every node, which tells an operator to go on to the last copy | `TestTwoDisksLost` | Fixed |
| 6 | `9274f26` | While a peer was rebuilt, `log/` stayed at 2,057 MiB under a limit of 1,994: one segment over | `du`, in run A | Fixed later: the limit now counts every file ([shared-log.md](shared-log.md)) |
| 7 | `c55afdc` | An import whose client hung up left a `NAME.db` with its contents for about ten seconds, and for good if SIGTERM came first: beside a later database of that name, or after a delete. No read ever showed it | Run C; `TestAbandonedImports` | Fixed in `3ce8f2f`. It remains if the creating node fails, which guarantees.md now says; the check makes no allowance for that |
| 8 | `6511dd3` | With one node cut from two others, databases that had their replicas on those three refused nearly every call, at every node, for the four minutes until the cut was healed. Two of their replicas were connected throughout | Run D; `TestLeaderCutFromItsFollowers` | Fixed in `11b1953` and `ec7b4b1` |
| 9 | `ec7b4b1` | One database had its six migrations once each, but in the order 3, 0, 4, 1, 5, 2. Its name had been deleted and created again while an earlier create was still migrating, which went on with the new database | Run E; `TestRecreatedWhileMigrating` | Fixed in `3aac41d` |

2 and 3 were found by hand, along with probes that found nothing: stale batons, savepoints across a
failover, tampering with the table of keys, a damaged import, swapped directories, and a rescue.

## After the work on failover and recovery

These were set up as the [earlier runs at full load](#runs-at-full-load), but at `--scale 0.15` (1,284 MB of rows at the start).
Until then the load kept too few keyed writes to repeat any after about seven minutes; it now keeps twice as many.

| Run | Commit | Seed | Load | Faults | Acknowledged | Postings audited | Calls | Databases compared | Most in `log/`, of 1,932 MiB | Most memory | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| C | `c55afdc` | 201 | 900 s | 22 | 13,935/s | 12,609,873 | 383,099 | 6,246 | 1,807 | 1,407 MB | **Violation 7** |
| D | `6511dd3` | 202 | 1,380 s | 8 | 14,405/s | 19,954,622 | 582,806 | 6,354 | 1,745 | 1,420 MB | **Violation 8** |
| E | `ec7b4b1` | 206 | 900 s | 42 | 13,443/s | 12,163,697 | 385,086 | 6,230 | 1,807 | 1,412 MB | **Violation 9** |
| F | `e084570` | 207 | 420 s | 15 | 14,263/s | 6,065,069 | 186,956 | 6,138 | 1,869 | 1,370 MB | Clean |

- **C:** `kill`, `pause`, `isolate`, `partition`, `one-way`, `cut-link`, `wipe`, `wipe-and-vote`, `rollback-and-vote`, `fill-and-drain`,
  `rolling`, `term-all`, `power-one`, `power-all`, `slow-disk`, `slow-and-power`, `stall-disk`, `away-and-interrupted`.
- **D** was to have all the others. It had `lose-files`, `term`, `bridge`, `power-after-term`, `pause-two`, `rollback-witnesses-restart`,
  `rollback-unwitnessed-at-first`, and `stay-half-cut`, where the violation ended the faults. Its record and files were right.
- **E**, after the fixes of 7 and 8: `kill`, `kill-two`, `kill-all`, `pause`, `wake-alone`, `isolate`, `partition`, `bridge`, `one-way`, `flap`,
  `stay-half-cut` (twice), `stay-deaf`, `stay-mute`, `cut-link`, `wipe-and-vote`, `rollback-and-vote`, `fill-and-drain`, `rolling`, `term-all`,
  `term-while-cut`, `power-one`, `power-all`, `power-then-minority`, `slow-and-power`, `revoke-and-power`, `stall-disk`,
  `stall-and-kill`, `failed-sync`, `full-disks`. It is not C or D again: it has its own seed, and the fault of violation 8.
- **F**, after the last fix, was shorter for want of time: `kill`, `pause`, `isolate`, `partition`, `stay-half-cut`, `cut-link`,
  `wipe-and-vote`, `rollback`, `replace`, `term`, `power-one`, `power-all`, `stall-disk`. It had no rolling restart, and its join and
  drain moved only a few replicas.

No run was void or repeated, and none lost a write or gave a wrong answer. None held its p99. **Only F was clean.** Each of the three
longer runs found something new, and 7 and 9 are races that such a run meets by luck, so a fourth might have too.
All 80 disks that lost power dropped their unsynced file. A wiped or rolled-back node was rebuilt in 49 to 108 s.
The rule `rolling` held in three rolling restarts; it judges the recorded calls, not the month-end postings. In E the three
`stay-half-cut` took 3 s each. `stay-deaf` and `stay-mute` took 12 to 14 s, and `term-while-cut` 16 and 19 s.

Without the month-end load:

| Commit | Seed | Faults | Calls | Result |
|---|---|---|---|---|
| `12e1b70` | 1 | 8: the new ones but `away*`, and `rot-files` | 26,155 | Clean |
| `ec54c3a` | 1 | `stay-half-cut` for 30 s | 19,263 | Clean, though violation 8 was not yet fixed |
| `ec54c3a` | 203, 204, 205 | The 32 that C and D had not reached | 45,412; 32,732; 43,738 | Clean |

The tests that use no load all pass on `e084570`. Those for violations 7, 8 and 9 failed before their fixes.

One fix to leader balancing came later (`c6c25a3`). Its author ran the unchanged check on it for 300 s, at 15,000/s and
`--scale 0.05`, with eight faults, among them a rolling restart and a drain (seed 208). That was clean too.

## Runs at full load

Each offered 15,000 postings a second to 6,000 databases, 400 of them busy, beside 300 recorded operations a second.
**Sizes were a twentieth of the benchmark's** (`--scale 0.05`, 465 MB of rows at the start), and the images were in memory.
Each node had one CPU. Tokens and TLS between nodes were on; the client port had no TLS.

| Run | Commit | Seed | Load | Faults | Acknowledged | Postings audited | Calls | Databases compared | Result |
|---|---|---|---|---|---|---|---|---|---|
| A | `9274f26` | 101 | 540 s | 14 | 13,676/s | 7,439,053 | 233,554 | 6,166 | Clean; violation 6 seen beside it |
| A2 | `0c1b434` | 102 | 555 s, 2 ms syncs | 29 | 12,032/s | 6,752,980 | 246,255 | 6,160 | Clean |
| B | `a22619c` | 103 | 780 s | 16 | 14,035/s | 11,023,141 | 333,623 | 6,218 | Clean; violation 6 remains |

- **A:** `kill`, `pause`, `isolate`, `partition`, `one-way`, `wipe`, `wipe-and-vote`, `rollback`, `rollback-and-vote`,
  `replace`, `power-one`, `power-all`. It predates the rules `alone` and `leak`, and `contents` beyond the ledgers.
- **A2:** `kill-two`, `kill-all`, `term`, `term-all`, `pause-two`, `wake-alone`, `isolate`, `bridge`, `other-way`, `flap`,
  `stay-dead`, `stay-half-cut`, `rot-files`, `fill-and-drain`, `drain-self-and-restart`, `replace-dead`, `clients-vanish`,
  `power-then-minority`, `power-after-term`, `revoke-and-power`, `failed-sync`, `full-disks`.
- **B:** those of A, `fill-and-drain` and `revoke-and-power`. The month-end load ended half a minute before the last drain did.

No run was void or repeated. All 32 disks that lost power in A2 and B dropped their unsynced file. With no load,
`TestTwoDisksLost` failed on `9274f26` (violation 5). It passes on `b91a23a`, and on `a22619c` with the rest of the default
tests (seed 1, nine faults, 20,781 calls).

These runs show that answers were right, not that they were fast. The faults follow each other without a rest and some
stop every node, so 9%, 20% and 6% of postings were not acknowledged, and no run held its p99. A wiped or rolled-back node
took 72 to 99 s to rebuild even at this size. Stopping all nodes at once with SIGTERM took up to about 36 s. The largest node
had 1,651 MB resident.

**After the last fix,** a shorter and smaller run was made once, on `cc523e4` with seed 104: 15,000 postings a second for
165 s, but to **2,000 databases at `--scale 0.02`** (179 MB of rows), and otherwise set up as above. Its 12 faults were
`kill`, `pause` and `power-all` twice each, and `partition` and `wipe` three times each; a wipe came last. It had no rollback,
join or drain. **It was clean:** 78,307 calls, 2,083 databases compared, and 2,421,296 acknowledged postings audited.
It acknowledged 14,354 a second and did not hold its p99. The peak of `log/` (violation 6) was not sampled by hand.

## Runs at small load

All on two shared cores and memory-backed images, at 200 or 300 recorded operations a second.
*Month-end* here is small: 1,000 writes a second to 600 databases.

| Commit | Seed | Faults | Calls | Result |
|---|---|---|---|---|
| `1459552` | 1 | The default nine | 20,093 | Clean |
| `1459552` | 1 | All, in order | | **Violation 1** at the sixth |
| `1459552` | 2 | 9, month-end at 1,500/s | | Void: the relays' own search for sockets starved the links; rewritten |
| `1459552` | 1 | A first `clients-vanish`, whose clients sent only `BEGIN` | 7,536 | Clean; it did not provoke violation 1 |
| `1459552` | 1 | `clients-vanish` | | **Violation 1** |
| `1459552` | 3 | 14: rollbacks, rot, wipes, power, full disks, replacements | 63,325 | Clean |
| `1f17108` | 4 | 4: `log/` or `db/` lost or old | 11,828 | Clean |
| `1f17108` | 4 | 8: late witnesses, `stay-*` | 58,894 | Clean, but `stay-deaf` took 62 s |
| `1f17108` | 2 | 16, month-end | 124,419 | Clean; the audit passed 267,661 postings |
| `1f17108` | 5 | 22, 150 ledgers, `--dead-after 2s`, a 128 MiB log, 3 ms syncs | 129,907 | Clean |
| `c22297d` | 1 | All, in order | | **Violation 4** at the 36th, so the record was not checked |
| `c22297d` | 1 | The nine after that one | 26,563 | Clean |
| `c22297d` | 6 | 24, month-end, `--dead-after 2s` | 149,428 | Clean; 340,544 postings. One `replace-dead` took 66 s, not 6: unexplained |
| `c22297d` | 1 | `drain-and-restart`, three times | 13,186 | Clean |
| `c22297d` | 1 | `drain-self-and-restart` | | **Violation 4** |
| `8079a99` | 1 | The default nine, and `TestKeys` | 24,810 | Clean |
| `8079a99` | 7, 8 | 12 with month-end; 10 without | | Void: after a power loss the image was mounted again still shut down; see `replug` |
| `17bd07f` | 1 | 8, with those of violations 1 and 4, and `TestKeys` | 35,129 | Clean |
| `17bd07f` | 8 | 23: `replace-dead`, `power-all`, `wipe`; `--dead-after 2s` | 42,120 | Clean |

One weakness of the check: while a node is cut off, clients that pick it abandon transactions, and
each holds the busiest ledger for the documented 5 s. That alone can nearly fill its time, so the
`stay-*` faults can be slow with no fault in the server.
