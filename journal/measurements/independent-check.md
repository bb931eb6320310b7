# The independent check

[`test/independent`](../../test/independent) was written from the documents and `flotilla --help`, without reading the server
or its other tests, and imports nothing from them. Five authors have worked on it in turn under that rule. Each listed
the promises afresh, judged what was there, and added what it left out.

    go test ./test/independent                                       # nine faults and the tests without load
    go test ./test/independent -v -timeout 0 -faults all -for 20m    # all 66, shuffled by -seed
    go test ./test/independent -v -timeout 0 -run Promises -faults all -for 8m -disk 8G -patience 4m -tls -crowd 4 \
        -node-cpus 0,1,2,3,4,5 -postings 15000 -firms 6000 -scale 0.05 -key-lifetime 3m   # month end; 15 GB
    go test ./test/independent -run AgainstSQLite -scripts 10000 -seed 2

A failure keeps `record.jsonl` (every fault, and every call but the postings), `violations.txt`, the nodes' logs
and their disks. Power loss needs root; without it those faults are skipped loudly, unless `CI=true`.

## Method

Five nodes run with a secret, each on its own ext4 image, and talk through relays that can hold back
either direction of any link. Calls arrive open-loop at random nodes, as pipelines, cursors and
WebSocket requests. Some outwait a pause, and some hang up within milliseconds. There are up to six loads at once.

- Each of 40 **ledgers** is an append-only table with no key against duplicates. A row holds a `random()` that the write
  returns, and a trigger folds it into a running hash that reads return. The rows in the final *files*, read by the stock
  `sqlite3`, are therefore the order of all writes, and every answer names one point in it. Linearizability is then decided
  exactly, with no search.
- **Postings** are the month-end load of [benchmark.md](../../docs/internals/benchmark.md), from the check's own generator. Each call is noted
  in memory, and held against the files by the ledgers' rules; so is every balance that was read (`posting`, `balance`).
  Unlike the benchmark it retries and repeats with its keys, wakes quiet firms, posts with read-only tokens, and now and then
  tries a node that is not ready. `-month-end` runs the benchmark and its audit instead or as well.
- **Twins** run random scripts on one shared database, each on tables of its own, and the same on a private stock SQLite.
  Rows, errors, messages, counts and rowids must be equal. The scripts have conflict clauses, triggers that raise, deferred
  keys, savepoints, schema changes and misplaced `COMMIT`s, in one call, in several, or over a socket. The one allowed
  difference is the documented one: after a rollback that nobody asked for, statements fail until `ROLLBACK`.
- With `-crowd`, a **crowd** runs random transactions on the *same* tables, with virtual tables, every action of a foreign key, and
  changes of schema. Each first takes a numbered ticket. Stock SQLite then runs them in the tickets' order, and must give every answer,
  also of those that rolled back. **Echoes** send texts of up to 400 KB, which must come back and be stored unchanged.
- Creates and deletes race on a few **names**, and Porcupine checks those.

Between faults the check waits for `flotilla status` to exit 0, as an operator is told to, and for
one write on each ledger. It waits for nothing else before it destroys the next disk.
The seed fixes the faults' order, victims and lengths. Real processes do not replay exactly.

## Promises

The rule in brackets is the word that starts a violation's line. A promise held in every run that
tried it, unless its row names a [violation](#violations-found) or that table says so.

| Promise | Where | Check |
|---|---|---|
| An acknowledged write survives crashes, pauses, cuts and power loss | guarantees 1 | It is in the files, with the values it returned (`lost`, `result`) |
| It is on a *majority* of disks | 1 | `power-then-minority` boots only some nodes after a power loss; wipes follow writes at once |
| It is acknowledged only once it is there | 1 | With all disks but one frozen, no write succeeds (`frozen`) |
| A minority's failure does not stop a database | 1 | `stay-*` faults last until every ledger has taken a write; violation 8 |
| One order; byte-identical replicas | 2 | SHA-256 of all `NAME.db` after SIGTERM, the benchmark's too; at least three each (`replicas`); `integrity_check`; `verify` |
| Reads are linearizable | 3 | A read is a prefix of the final order (`dirty`), ends between writes (`torn`), and respects real time (`order`) |
| So are constraint errors, exports and reads in transactions | 3 | The same rules. Writers race for a `UNIQUE` value; exports are opened with `sqlite3` |
| So are 404 and 409; a deleted database never returns | 3, api | Porcupine (`names`); no ledger ever gets 404 (`protocol`) |
| A delete frees the space | interface | No file of an unlisted database remains (`leftover`); violation 7 |
| A refused write was not applied | 4 | `refused`; violation 12 |
| An unknown write is whole or absent | 4 | `torn`, for writes of up to 12 MB, and for several statements in one call with no transaction |
| A keyed write is applied once, and repeats return the first result | 4 | Retries, races and repeats until 30 s before the key may expire (`twice`, `result`) |
| The same key with another body is refused | interface | `protocol`, `refused` |
| A lost transaction never autocommits | 4 | A write follows each failed step, and replays spent batons (`refused`, `invented`) |
| A transaction commits whole, also for a client that waits only for `BEGIN` | clients | Such transactions over sockets (`lost`, `torn`); `TestStepLostOnItsWay`; violation 10 |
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
| Every replica is a plain, sound SQLite file | README 2 | `integrity_check` on a file of every database. Each firm's books must balance there too (`contents`) |
| A create, a delete and a revocation are durable once acknowledged | api, security | `revoke-and-power` |
| Nodes join and drain under load | README | `fill-and-drain` moves half a node's share there and back, and `drain-and-power` a whole share. The others move only the first replicas |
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
| A node that gets SIGTERM finishes what it accepted | api, `serve --help` | In `rolling` no call gets `OUTCOME_UNKNOWN`, and no connection breaks under a write that ran (`rolling`); failed once, in run M |
| Calls go around a cut link | operations | `cut-link`, which also pauses and kills the nodes between. `TestLeaderCutFromItsFollowers` and `TestLeaderHalfHeard` want a write at each node; violation 8 |
| Databases leave a slow or stalled disk; when all stall, calls wait | operations | `slow-disk` and `stall-disk` last until every ledger has taken a write; `stall-and-kill`, `stall-all`, `slow-and-power` |
| A node that was long away catches up; a transfer can be interrupted | operations | `away`; `away-and-interrupted` stops it, a supplier and then all nodes meanwhile |
| A staged copy is never called `NAME.db` | interface | `replicas`, `leftover`; `TestAbandonedImports`, `TestCreatorKilled`; violation 7 |
| A database with a majority works while the directory has none; an unknown name then gets `NOT_APPLIED`, not 404 | interface | `TestInterface` |
| A baton or token opens no other database, nor a later one of its name | security | `TestInterface` |
| Foreign keys are on, FTS5 works, a result over 32 MiB fails its write, and a call that failed records no key | README, api, 4 | `TestInterface` |
| A migration that fails pauses, and leaves nothing | migrations | `TestInterface` |
| SQL arguments are not logged; after SIGTERM `/readyz` fails and a `hrana2` socket closes with 1001 | security, api | `TestInterface` |
| All of SQLite works | README, clients | Twins (`sqlite`), under faults and in `TestAgainstSQLite`; violations 11 and 12 |
| A call that hits a limit leaves nothing, and harms no other | security | `TestAgainstSQLite` passes those of size, result and memory among the twins' calls |
| Outside a transaction a stream survives a failover | clients | `TestOperations`: its stored SQL, last rowid and PRAGMA |
| A dry run changes nothing; `--resume`, `--skip` and `--retry` work; an export keeps the record of migrations | migrations, operations | `TestOperations`, with `db export --all` and `db import` |
| Limits on stored SQL, steps and keys | api | `TestOperations` |
| The client port takes TLS 1.2 and later, and a renewed certificate | security | `-tls`; `TestRenewedCertificate` |
| Any SQL on shared tables is serial, and a key repeats its answer byte for byte | clients, 4 | The crowd (`sqlite`), under faults and in `TestSharedTables` |
| Streams keep their own settings, rowid and snapshot, as pipelines or cursors | clients | `TestLongStreams`: four at a time beside four stock connections, across kills |
| No call gets another's bytes | security | Echoes (`protocol`), under faults and in `TestEchoes` |
| A write that loses its majority blocks no other database, and ends whole or absent | guarantees | `TestStuckWrites`: 20 MB in a log of 16 MiB, while the node that is left fails too |
| Clusters of one and of three nodes keep their promises | 1, operations | `TestSmallClusters`: a crowd, while all are killed and one of three is wiped |
| A read-only token cannot write, however disguised; a revocation ends an open snapshot; a transaction ends with its socket or database | security, api | `TestTenants` |
| Files of any page size, encoding, journal or vacuum mode can be imported | api | `TestTenants` |
| A migration may turn foreign keys off, but not commit or touch `_flotilla*` | migrations | `TestTenants`; violation 13 |
| With three disks of five lost, `_root`, the shards and a database can be rescued | guarantees | `TestDirectoryRescued` |

Rollbacks are tried with witnesses that are up, that have themselves restarted since, and that can be
reached only after the restored node has run alone; and with a copy of an identity that was given up.
`power-torn` writes back a random half of each file's unsynced pages before the power fails.

**Not checked here:**

- Tears within a 4 KiB page, and disks that lie. Clock jumps: all nodes share one machine's clock.
- Unwitnessed rollbacks, which may lose writes by design. A rescue under load.
- Placement: zones, more than one cell, and a cluster of two. Those of one and three get no month-end load.
- The client port: origins, smuggling, `Flotilla-Leader`, the 0.75 s after SIGTERM, and the limits on time, sockets and connections.
- FTS5 as a plain `go build` links it. That older version ignores `OR IGNORE` and `OR ROLLBACK` on a duplicate rowid. The crowd uses
  FTS5 only with `-tags sqlite_fts5`, and else FTS4. Nor is `changes()` compared after a commit that flushes a full-text table.
- Attacks on the peer port, and disguised escapes from the sandbox. [break-in.md](break-in.md) has some of these.
- That elections stand still while nothing fails; the order and pace of recovery and of migrations; the limit on open files.
- Stock client libraries, the console, `dev`, `sql --all`, `deploy/`, alerts, and upgrades.
- That a quiet database costs nothing, that `status` wakes none, and the README's table of other systems.
- Speed. A recovery may take up to `-patience`, and the `stay-*` faults want one write on each ledger at *any* node.
- Full-size databases, real disks and separate machines. The images are in memory, so a sync is short unless `--slow-sync`
  pads it. And any sync on ext4 commits all earlier changes to directories, which hides a missing sync of one.

## Does it catch lies?

Every clean run ends by doctoring its own record in 31 ways, and each must break the expected rule: a write lost, refused yet
applied, doubled, halved, invented or reordered; a stale, future, torn or dirty read; a changed repeat; a wrong balance; one
flipped bit in a replica; and so on. `TestDoctoredNames` does the same with seven histories of creates and deletes.
The twins reported 30 differences in 2,280 calls when the one allowed difference was taken out of their model.
The rules `log` and `memory` are not doctored, but fail if they sampled nothing. A run also fails if an isolated node answers
(`alone`), which shows that cuts hold, or if no power loss dropped an unsynced file.

## Violations found

| | Found on | What | Shown by | Since |
|---|---|---|---|---|
| 1 | `1459552` | After two transactions lost their clients, a database took no write while its load lasted: queued `BEGIN`s of clients that had hung up kept the queue older than the timeout | `clients-vanish` | Fixed |
| 2 | `c22297d` | A keyed write that changed no byte recorded no key, so its repeat undid a later write | `TestKeys` | Fixed |
| 3 | `c22297d` | The stored results of keyed calls escaped the size limit: 93 MB under a limit of 1 MB | `TestKeys` | Fixed |
| 4 | `c22297d` | A node acknowledged its own drain and was killed; it came back `up` for good | `drain-self-and-restart` | Fixed |
| 5 | `9274f26` | With the disks of a database's leader and one follower emptied, `status` said "Healthy" and exited 0 at every node, which tells an operator to go on to the last copy | `TestTwoDisksLost` | Fixed |
| 6 | `9274f26` | While a peer was rebuilt, `log/` stayed at 2,057 MiB under a limit of 1,994: one segment over | `du`, in run A | Fixed later: the limit now counts every file ([shared-log.md](../decisions/shared-log.md)) |
| 7 | `c55afdc` | An import whose client hung up left a `NAME.db` with its contents for about ten seconds, and for good if SIGTERM came first: beside a later database of that name, or after a delete. No read ever showed it | Run C; `TestAbandonedImports` | Fixed in `3ce8f2f`, and later also for a creating node that fails (`TestCreatorKilled`) |
| 8 | `6511dd3` | With one node cut from two others, databases that had their replicas on those three refused nearly every call, at every node, for the four minutes until the cut was healed. Two of their replicas were connected throughout | Run D; `TestLeaderCutFromItsFollowers` | Fixed in `11b1953` and `ec7b4b1` |
| 9 | `ec7b4b1` | One database had its six migrations once each, but in the order 3, 0, 4, 1, 5, 2. Its name had been deleted and created again while an earlier create was still migrating, which went on with the new database | Run E; `TestRecreatedWhileMigrating` | Fixed in `3aac41d` |
| 10 | `660b6a5` | A statement of an interactive transaction was lost on a cut link, and got `OUTCOME_UNKNOWN`. The stream went on around the cut, and `COMMIT` succeeded without it. Only a client that had not waited for that answer, or ignored it, was misled | Run I; `TestStepLostOnItsWay` | Fixed in `9b5b895` |
| 11 | `aa1fadb` | `PRAGMA defer_foreign_keys = ON`, sent in a call of its own ahead of `BEGIN`, was forgotten. A write that SQLite takes got a constraint error | Runs N, O, P; `TestDeferredAheadOfBegin` | Fixed in `080d0c2` |
| 12 | `6b65e2b` | An `INSERT` that broke a foreign key got its error, but the row stayed in the transaction and was committed. Its text had been prepared earlier, for another stream, while that PRAGMA was on | Run T; `TestPreparedWhileDeferred` | Fixed in `399be43` |
| 13 | `22547c7` | A migration could empty or drop `_flotilla_migrations`, which no tenant may. That took an admin token | `TestTenants` | Fixed in `8c03700` |

A long run meets such as 7, 9, 10 and 12 only by luck, so a clean run does not show that there is no other.

## Runs

Unless it says otherwise, each run offered 15,000 postings a second to 6,000 databases, 400 of them busy, beside 300 operations a second
on the ledgers. Each node had one CPU. Tokens and TLS between nodes were on. **The busy databases began at a twentieth of the
benchmark's size**, and the images were in memory. The faults follow each other without a rest and some stop every node,
so these runs show that answers were right, not that they were fast. The log's limit was 964 MiB, and keys lasted three minutes.

### The last code, `ab5452b`

All 66 faults ran once each, in three sets, with a crowd of four and TLS on the client port. Set a had a plain `go build`, and the
others the tags of `make build`.

- **a:** `kill,rollback,pause,power-torn,wipe-and-vote,isolate,stall-majority,rolling,partition,lose-log,kill-two,power-in-turn,wipe,pause-two,churn,fill-and-drain,power-all,one-way,stay-half-cut,term,stall-disk,revoke-and-power,join-and-cut,ghost`
- **b:** `rollback-and-vote,rollback-unwitnessed-at-first,away-and-interrupted,wake-alone,rot-log,bridge,cut-link,slow-disk,rollback-past-wipe,wipe-and-power,stall-all,lose-files,full-disks,drain-and-restart,power-after-term,failed-sync,clients-vanish,stay-deaf,power-one,drain-and-wipe,replace`
- **c:** `rollback-witnesses-restart,old-files,flap,old-log,stay-dead,wipe-alone,other-way,kill-all,stay-mute,term-all,wipe-and-kill,term-while-cut,power-then-minority,rot-files,replace-and-kill,drain-self-and-restart,replace-dead,slow-and-power,stall-and-kill,away,drain-and-power`

*Acknowledged* counts calls, so it includes the repeats of keys, which are about 2%.

| Set | Seed | Faults | Load | Postings | Acknowledged | Other calls | Most memory | Most log | Result |
|---|---|---|---|---|---|---|---|---|---|
| a | 421 | 24 | 792 s | 11,891,423 | 10,724,467 | 355,800 | 1,329 MB | 902 MiB | Clean |
| b | 422 | 21 | 831 s | 12,466,707 | 11,101,263 | 380,823 | 1,306 | 933 | Clean |
| c | 423 | 16 of 21 | | | | | | | **Failed** through a fault of the check, and not audited |
| c | 423 | 21 | 930 s | 13,960,153 | 12,158,873 | 420,125 | 1,361 | 933 | Clean |

Each clean run compared about 6,200 databases, and all 81 disks that lost power dropped their unsynced file.

**The first run of c** waited four minutes for a new node to get replicas. The check had kept its idle connections to two removed nodes,
and ran out of files just as the third joined. Its relays gave up for good at a failed `accept`, which cut that node off. Starving the check
of files during a join brought the same symptom, and no longer does since `ef79920`. Someone else reviewed that repair, which changed no limit,
timing, workload or seed.

Every default test passed too. So did longer runs with seed 424: `TestAgainstSQLite` with 167,421 calls, `TestSharedTables` with 59,976
transactions, `TestLongStreams` with 30,368 calls, `TestEchoes`, `TestSmallClusters`, and `TestStuckWrites` with ten writes, all seen in a spill file.

### On the way there

| Run | Commit | Seed | Faults | Load | Postings | Other calls | Result |
|---|---|---|---|---|---|---|---|
| W | `7e4d46f` | 413 | 16 | 544 s | 8,172,353 | 226,296 | Clean |
| X | `7e4d46f` | 414 | 16 | 714 s | 10,714,825 | 316,631 | Clean |
| Y | `49cfab1` | 415 | 28 | 482 s at 5,000/s, with `--dead-after 5s` and a log of 128 MiB | 2,413,506 | 216,866 | **Failed** `log` and `contents` |
| Z | `379466d` | 416 | 17 | 412 s | 6,192,342 | 178,576 | Clean |
| AA | `4445351` | 417 | 25 | 319 s at 300/s, with the race detector in the nodes | 95,793 | 70,394 | Clean |

In Y, `log/` reached 133 MiB four seconds after a majority had returned. The load has writes of 12 MB, and so small a log keeps only 8 MiB for those
under way, so this fits an exception in [guarantees.md](../../docs/reference/guarantees.md#the-logs-limit). That is not proven, and the run was not repeated.
`contents` failed because the check looked for a firm's books in the crowd's database. Z was stopped in its first minute to mend that, and begun again.

While `TestLongStreams` was written, it differed several times through its stock side: a stale schema, a snapshot that an R*Tree kept, a deferral that
reloading the schema ended, `changes()` after a full-text flush, and an FTS5 integrity check that failed there alone. It now avoids these.

### Earlier

This file at `7e4d46f` has 23 more runs, A to V, which found violations 6 to 12, and at `afaed21` some thirty smaller ones. None lost a posting, read a wrong
balance or left replicas that differed. Two things were never explained for certain. In run M, 21 calls got `OUTCOME_UNKNOWN` in a rolling restart, probably
because other tests were starving the relays. And one `replace-dead` took 66 s and not 6.
