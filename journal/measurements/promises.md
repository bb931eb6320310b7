# The promises

All that the requirements and the documents promised at 31ebb87, each in the strongest form that was stated anywhere. The list is fixed: rewording
a document takes nothing off it. [promises-checked.md](promises-checked.md) has what checks from outside found, by commit.

## The requirements

| Id | Promise |
|---|---|
| B1 | Each customer has a SQLite database of its own, on three replicas, in a Raft group of its own with its own leader |
| B2 | An acknowledged write is durable on a majority of its group's disks |
| B3 | It survives any crash, pause, restart or network cut of a minority |
| B4 | It survives a power loss of the whole cluster |
| B5 | Within a database, committed writes apply in one order on every replica |
| B6 | Replicas converge to identical contents |
| B7 | Reads are linearizable per database; a client always sees its own acknowledged writes |
| B8 | Under overload or in an election, a refusal is quick and clearly says not applied |
| B9 | A refused write is not applied, and never will be |
| B10 | A write that timed out is applied wholly or not at all |
| B11 | Groups share syncs: the rate of syncs does not grow with the number of groups that write |
| B12 | Idle groups do not eat a node: 3,600 quiet replicas cost a one-CPU node next to nothing |
| B13 | After a restart, replay and snapshots are bounded and queued, and do not exhaust memory |
| B14 | That recovery does not stall healthy groups |
| B15 | 6,000 databases of 5 to 200 MB fit five machines, with 400 posting at once |
| B16 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer |
| B17 | A node that comes back with an empty disk catches up before it votes or answers |
| B18 | A node that comes back with an old disk catches up before it votes or answers |
| B19 | Data that was confirmed as saved is never lost |
| B20 | Data that cannot be replaced is never lost |
| B21 | The system is written in Go; it is one binary and needs no other service |

## Durability and order

| Id | Promise |
|---|---|
| D1 | A write survives the loss of any one disk, also of a database just created (creation needs three nodes up, with room) |
| D2 | With two of three disks lost, the database is refused (`NOT_APPLIED`) for ever, and never served stale or empty |
| D3 | If either disk comes back, nothing is lost |
| D4 | No promise depends on a clock or lease |
| D5 | Replicas are byte-identical, with `random()`, the time and triggers too |
| D6 | After a clean stop (SIGTERM, exit 0) each replica is a plain, sound SQLite file with all its writes |
| D7 | `--stop-timeout` cuts a stop short, on time, and loses nothing |
| D8 | A returning node drops a deleted database, and names a new one's file, within seconds |
| D9 | A failed sync ends the node with exit 74; nothing else that befalls one group ends it |

## Reads and transactions

| Id | Promise |
|---|---|
| D10 | A read shows no write that might still be lost, and no part of a transaction |
| D11 | Constraint errors, exports, 404 and 409 are linearizable too |
| D12 | A transaction's first statement shows every write acknowledged before it was sent; later ones show that state and its own writes |
| D13 | A transaction that commits a write has no other write between its first statement and its `COMMIT`; a deposed leader cannot commit it |
| D14 | `BEGIN TRANSACTION READONLY`, or any `BEGIN` of a read-only token, keeps one snapshot, taken at `BEGIN`, and blocks nobody |
| D15 | A long read shows one committed state from between its sending and its answer, also on a follower, and across a change of leader |
| D16 | Reports hold up no writer, and slow only each other |
| D17 | A deferred transaction that stood aside keeps its snapshot, and writes only if the database is unchanged; else `NOT_APPLIED` |
| D18 | A call with a long read and the text of an `INSERT`, `UPDATE`, `DELETE` or `REPLACE` never fails in that way |
| D19 | A transaction on a snapshot is lost only if its node cannot be reached |
| D20 | A surplus report is refused within a second; one that lasts a second is not refused later (but for 30 to 60 s, and 128 MiB of snapshots) |
| D21 | Transactions queue: writers wait up to 15 s, never get `SQLITE_BUSY`; reads do not wait |
| D22 | An idle transaction is rolled back after 5 s if a writer waits, else after 30 s |
| D23 | After a rollback that the client did not ask for, its statements fail until `ROLLBACK` or close; the rest never commits by itself |
| D24 | A transaction is lost if a baton is used twice, or a call before `COMMIT` gets `NOT_APPLIED` or `OUTCOME_UNKNOWN` |
| D25 | Outside a transaction a stream never expires, and survives a failover |
| D26 | Each stream has its own `last_insert_rowid()`, `changes()`, `total_changes()`, `foreign_keys`, `defer_foreign_keys` |

## Outcomes and retries

| Id | Promise |
|---|---|
| D27 | Success means applied once. `NOT_APPLIED` and HTTP 400, 401, 403, 404, 413 and 503 mean never applied |
| D28 | All that one call commits is one unit: applied wholly or not at all |
| D29 | A keyed call is applied at most once, and its first result, even an error, is final and is repeated, for at least `--key-lifetime` |
| D30 | A key with another body gets `IDEMPOTENCY_MISMATCH`, and nothing runs; a key has up to 255 bytes |
| D31 | A repeated `COMMIT`, at any node, learns the truth: success means committed once, `NOT_APPLIED` never. A lost answer or `close` does not use the baton up |
| D32 | `ROLLBACK` succeeds only if the transaction has not committed and never will; else it and all else get `TRANSACTION_COMMITTED` |
| D33 | A new write transaction begins only once an older one has committed or is lost for good |
| D34 | A `SQLITE_*` error changed nothing, unless it has `"not_undone":true` |
| D35 | Closing a WebSocket rolls back its transactions |
| D36 | Every error's message starts with its code; an HTTP error is `{code,message,error}` with the listed status |
| D37 | `examples/ledger` and `postOnce` post exactly once; the listed stock clients work unchanged |

## Nodes that forgot, and copies

| Id | Promise |
|---|---|
| D38 | A node with an emptied, restored or damaged disk starts with the same command line, and gets its replicas back with no operator |
| D39 | Emptying a disk while other nodes are down is always safe |
| D40 | A volume that was missing and returns goes on; one mounted over a running node makes it exit 1 |
| D41 | A second process of a running node's name exits 1, and says where the other is |
| D42 | A log older than its files, files older than their log, a damaged log, and a damaged, missing or unreadable file are noticed, never served, and rebuilt |
| D43 | A node of a second founding, and the real cluster, never exchange data; the volumes are untouched |
| D44 | No copy is deleted unless its group replaced it or deleted it, or its creation failed; else it is set aside, logged, counted, listed and can be salvaged |
| D45 | Set-aside copies go by themselves once there is proof; a possible last copy only with `--last-copies` (else exit 3); a running node that has some cannot be removed |
| D46 | A start that fails changes nothing. Another node's or cluster's log, two logs, a stray file, another secret or `--insecure` give exit 1; an unknown format 65 |
| D47 | `salvage` only reads, refuses a running node, can be repeated, and exits 0 only if all is sound, else 3 |
| D48 | From sound copies of two of three replicas, `salvage --choose` has every acknowledged write, no deleted database, and the holds |
| D49 | The documented rescue works as written; `--all` exits 0 only if no database lacks a majority; it can be repeated |
| D50 | A rescue or removal that cannot prove what it relies on is refused (the table of six) |
| D51 | Lost nodes that return set their data aside and rejoin as new; a removed node exits, and deletes nothing |
| D52 | A rescue does not undo a revocation, give a name away, or let a later tenant's token in |

## Disks and the log

| Id | Promise |
|---|---|
| D53 | No write is accepted that the disks have no room for: it gets `NOT_APPLIED`, and its transaction is rolled back |
| D54 | On full disks, reads, deleting databases, adding and removing nodes, and restarts work; above half the reserve so do writes that grow no file |
| D55 | Writes resume by themselves when space returns; a deleted database's space is back within seconds |
| D56 | A database with two replicas that have room goes on without a full one, which catches up later |
| D57 | An import, creation or recovery that would not leave the reserve is refused |
| D58 | `log/` stays within `--log-limit` however long a peer is away (but for one huge write, and spills) |
| D59 | A group that is stuck does not stop the node's other groups |

## Administration

| Id | Promise |
|---|---|
| D60 | Any node answers any request, and never redirects |
| D61 | `PUT` gives 201 once the database is usable at every node, 409 if the name is taken; 404 means there is certainly none; a deleted database never returns |
| D62 | An import holds just its file, and never changes a database that exists; a damaged or empty file is refused; whatever Flotilla exports imports |
| D63 | An export is a consistent snapshot in a plain file of `Flotilla-Size` bytes, and writes go on |
| D64 | With an old `?id=`, `&cutoff=`, `?checksum=` or a past `?deadline=`, a request changes nothing, and gets 409 or 404. Each creation and deletion gives a new id |
| D65 | The list has every database once, by name, in pages; while a cell is down it is refused unless `partial` |
| D66 | `max_size` caps a database; records of keys may pass it by 256 KiB only |
| D67 | Status says healthy (exit 0) only if every database could take a write, also with any one more node stopped; else at risk or unavailable (exit 3); it wakes no database |
| D68 | `verify` reads every replica, names damage, and starts repair (exit 3) |
| D69 | Nodes join, drain and are removed under load; replicas and leaders move; a removed node exits |
| D70 | A dead node's replicas are rebuilt after `--dead-after`; replicas spread over zones |
| D71 | When a node dies, is silent or slow, or one link is cut, databases with a majority go on with no operator |
| D72 | `/readyz` fails on a node that reaches under half of its cell, and after SIGTERM, when it serves 0.75 s more, answers what it accepted, and closes sockets with 1001 |
| D73 | Exit codes: 0 only if all was done; 1; 2 usage; 3; 4 no answer and 130 interrupted, saying `OUTCOME_UNKNOWN` if a change may have been made |
| D74 | Every command has `--help` with an example, and every flag a variable; destroying data needs `--yes`; commands give up after `--timeout` and `--max-time` |
| D75 | `flotilla sql` runs none of a script that is not UTF-8, stops at the first error, says truly what was committed, and never commits part of a transaction |
| D76 | `export --all` is durable, resumable and has a manifest; nothing is replaced without `--overwrite`; `import` checks the manifest and refuses an unfinished export |
| D77 | "Restoring a cluster", "Restoring one database" and "Salvage" work as written, and each step can be repeated |
| D78 | With no failure or creation, `flotilla_elections_total` stands still; the metrics that the documents and alerts name exist |
| D79 | `flotilla dev --demo` and the README's first query work |

## Cells

| Id | Promise |
|---|---|
| D80 | Ten nodes or more form cells of five to nine; each database's replicas lie in one; a small cell borrows or merges |
| D81 | Databases go on serving while cells split, merge and hand ranges over, and every promise above holds meanwhile |
| D82 | A cell serves, creates, deletes and repairs its own databases whatever has become of the others, also at a node that has just started |
| D83 | Calls to a cell that is down get `NOT_APPLIED`; `db list` exits 3; `export --all` is refused |
| D84 | The ranges of a cell that is named as lost pass to the others |
| D85 | The `url` of a creation, and the HAProxy map, reach the right cell; old ones only cost a hop |
| D86 | In a cell of five or more, the directory outlasts the loss of any two nodes |

## Migrations

| Id | Promise |
|---|---|
| D87 | Each database gets each file exactly once, in order, in one transaction, whichever nodes die |
| D88 | Exit 0 (or state `done`) means that every database has every file |
| D89 | A new or imported database has every released migration before its 201, or else a few seconds later |
| D90 | A failure in the trial pauses the job; a later one stops only that database, unchanged; `--retry`, `--skip`, `--resume` do as they say |
| D91 | An edited or out-of-order file changes nothing; a dry run changes nothing, and finds what would fail |
| D92 | After a hold or withdrawal has been answered, no such migration starts; holds outlast deletion, export and salvage |
| D93 | A file may not hold transactions, `VACUUM`, reserved names, or over 512 KiB; `foreign_keys=OFF` is honoured and checked at the end |
| D94 | "Undoing a bad migration" works as written |

## SQL and limits

| Id | Promise |
|---|---|
| D95 | All of SQLite works but TEMP and ATTACH: triggers, `random()`, FTS5, `VACUUM`, interactive transactions |
| D96 | `ALTER COLUMN` converts and checks the rows that exist; `DROP TABLE` does not cascade unless the stream set `foreign_keys` |
| D97 | Hrana 2 and 3, over HTTP (pipeline, cursor) and WebSocket, with the listed error codes |
| D98 | The limits give the listed answers: body 32 MiB, 200,000 steps, 256 MiB changed, 64 MiB value, result 32 MiB, admin JSON 8 MiB, stored SQL, 1,024 streams, 30 s |
| D99 | Everything has a bound: memory for bodies, results, sockets and queries, 2,048 calls to a database, connections and their time-outs; overload is refused before SQL runs |

## Security

| Id | Promise |
|---|---|
| D100 | Security is on unless `--insecure`. With no token one can read only health, the console's files and the Hrana versions, and cannot learn which databases exist |
| D101 | A token opens only its database, and no later one of that name, no system database and no administration; forged, expired and other algorithms' tokens get 401 |
| D102 | A read-only token cannot write, however the write is disguised |
| D103 | Once a revocation has answered, no write with a revoked token commits, and no new call with one is served, on open streams and sockets too |
| D104 | A tenant's SQL cannot reach files, other databases or Flotilla's tables, or break replication |
| D105 | A baton opens no other or later database, and is no substitute for a token |
| D106 | An admin token cannot make admin tokens; the peer port reads nothing from, and gives nothing to, one who lacks the secret |
| D107 | Tokens, the secret and SQL arguments are never logged; the secret file is its owner's only, and never overwritten |
| D108 | An insecure cluster refuses other origins and rebound names, and makes no tokens (409) |
| D109 | TLS 1.2 and later; a renewed certificate is used without a restart |

## Where the documents of 31ebb87 took a promise back

`G1` to `G6` are the sections of [the guarantees](../../docs/reference/guarantees.md); `cli`, `sec` and `mig` are the guides to clients, security and migrations.

| Id | The promise | What took it back |
|---|---|---|
| X1 | B18, B19; README 5; G5's heading | G5: "A rollback is caught only by a witness". With its witnesses down or paused for 1.5 s, a rolled-back node votes, and "can form a majority that lacks acknowledged writes" |
| X2 | B18, B19 | G5: an old log "less than a checkpoint old is then not caught"; a sole voter's last 0.4 s "are lost"; restoring all nodes "is not caught" |
| X3 | B17 | G5: if every founder starts without its volume, they found a new, empty cluster, which answers 404 for databases that exist |
| X4 | B17, B19; G1's "loss of any one disk" | G5: a directory that stood in for a volume is lost when the volume is mounted; two such can cost a database its majority |
| X5 | B2, B19 | G5: damage to the log's last batch is dropped as a torn write, unless a witness saw it |
| X6 | B7; README 3 | G3: later statements of a transaction are answered by a deposed leader; a snapshot transaction misses writes acknowledged before its first statement. Both are linearizable only if the transaction counts as one operation |
| X7 | D103: the cut-off is checked "on every call" (sec) | G3: a transaction at a deposed leader goes on reading after a revocation or deletion |
| X8 | B8 | README: a slow disk brings "waits of up to 43 s instead of steady refusals". cli: writers wait 15 s |
| X9 | B9 | G rescue: after a rescue, a write that was refused may appear |
| X10 | B7, B19, D61 | G rescue: nodes named as lost that still run, or return out of reach, acknowledge writes that are then set aside; after a rescue of the directory a database "is not found" for up to a minute, and a deleted one "may come back" |
| X11 | D29; README 4 "at most once" | G4: after `--key-lifetime` a repeat is applied again; keys work only on calls that open and close their stream, and not on a WebSocket |
| X12 | D31 | G4: a `COMMIT` repeated after that time may be unknown for good |
| X13 | D61 linearizable | G4: two deletes that overlap may both report success |
| X14 | B13, B6 | G stall: a transfer that outlasts the log starts again, and "may not finish until writes slow down" |
| X15 | B1 "its own quorum"; B3 | G stall: a database with a majority is refused while its part of the directory has none |
| X16 | D54 | G disk: with the reserve gone too, a node "may be unable to restart"; a follower without room can keep its database from being read |
| X17 | D58 | G log: one huge transaction, and spills, pass the limit |
| X18 | D95 "all of SQLite" | README: a database over 256 MiB cannot be vacuumed. sec: PRAGMAs not on a list are refused. cli: `DROP TABLE` does not cascade |
| X19 | D16 "slow each other down and nothing else"; D98's 30 s | sec: one function call can run for hours, "and its own database waits for it" |
| X20 | D89 "before the request returns 201" | mig and cells: not if a node dies, or the root's cell is down |
| X21 | D82 "whatever has become of the others" | cells: with the root's cell down, no node joins or leaves, and a creation waits 5 s |
| X22 | B15; "1,000 machines" | README: the rate was missed on rented machines; 100 machines is the largest audited cluster |
| X23 | "Reads do not wait" (cli), and "Every keyed call but a successful read records its result" (G4) | G4: a keyed read that fails waits for the write lock |
| X24 | api: a result over 32 MiB is `RESPONSE_TOO_LARGE`, and cli: `SQLITE_*` or `NOT_APPLIED` say that nothing changed | No document says whether the write of a statement whose result was too large is undone |
| X25 | README: Flotilla's promise 1 is "the loss of any minority" | G intro: a minority is one node for each database. Two nodes of five are a minority of the cluster, but the majority of some databases |
