# The promises of 0.2, checked from outside

All that the requirements and the manual promise at dde3e70a, and what [the clients' record](../../test/independent/record/README.md) says of each.
The checker, a model, wrote none of Flotilla's code, and the verdicts are model-labelled. The judge reads only what clients sent and got, and catches each of 31 planted lies.
[The last record](last-record-of-0.2.md) has later verdicts, also on rescues, recoveries and a failing bucket.

## The promises

[promises.md](promises.md) has B1 to B21 and D1 to D109 in full, and the other ids are defined here. **Held** means that the record tested it and found nothing. **Silent** means that the record cannot speak to it, whatever other tests do.

| Ids | Promise | Verdict |
|---|---|---|
| B2–B4, B16, B19 | An acknowledged write outlasts crashes, pauses, cuts, the loss of a minority and a power loss of all | Held |
| B5, B6, D5, D6 | One order, and identical replicas. After exit 0 each is a plain file with every write | Held |
| B7, D10–D15, D17, D63 | Reads, errors, reports, snapshots, transactions and exports are linearizable | Held |
| B9, B10, D27–D29, D34, D115 | Success is once, a refusal never, a timeout all or nothing. A key's first result is final | Held |
| D21, D23, D24, D31–D33, W1 | Writers queue. A lost transaction commits nothing. A repeated `COMMIT` or `ROLLBACK` learns the truth. A report does not cost a call its write | Held |
| D112 | What follows a refused `BEGIN` is refused | Held |
| D26, D36, W3 | A write is told its own rowid. Each error is a listed one, and begins with its code | Held; silent on PRAGMAs |
| B17, B18, D38, D42, D121 | An emptied, restored or damaged disk is caught and rebuilt, one at a time | Held |
| D71, D123, D124 | One fault needs no operator. Only nodes that start as another is lost wait, and `node confirm` then loses nothing | Held, within 40 s; the manual says 6 |
| D9, D72, D107, D110 | No node ends by itself or logs a token. SIGTERM and SIGUSR1 end it | Held; silent on failed syncs |
| D47, D48 | Salvage of all nodes but one has every acknowledged write | Held |
| D53–D55 | Full disks refuse writes, end no node, and recover | Held |
| D60–D62, D64 | Any node answers. Creations, imports and deletions are linearizable, and late ones change nothing | Held |
| D69, D70, D81 | All this holds while nodes join and leave, replicas are rebuilt, and cells split and merge | Held |
| D87–D89 | Each database gets each migration once, and a new one before its 201 | Held |
| D101–D103, D170 | A token opens only its database, and a read-only one writes nothing. None outlasts `db revoke`, nor `token revoke` by 10 s | Held |
| D133 | The last release runs beside this one, both ways, until `cluster upgrade` | Held |
| D136–D140, D149 | The bucket has each change within its lag, every listed moment is exact, and there is no gap | Held, with a sound bucket |
| D143–D148 | A fork, restore or undelete is exact, and can be undone. Keys stay spent | Held |
| D156, D159, D160 | Nothing commits after a cancellation or during a suspension. `DATABASE_SUSPENDED` comes only then, and means not applied | Held |
| C1 | Our three clients and `flotilla sql` apply a statement or batch once, also if several callers give one key | Held |
| C2 | Their outcome "not applied" means never | Held |
| C3, C4 | One run of `transact` commits, and follows its read. Of all callers of `once`, in any language, one commits, and no other is told so | Held |
| C6 | A call ends, whatever fails | Held; silent on how soon |
| S1 | A service token is held to `--match`, `--read-only` and `--no-ddl`, and the scope `feed` runs no SQL, on sockets too | Held |
| F1–F3 | A reader of the feed gets each commit once, whole, in order and with its actor, and nothing that did not commit. At its end it has all that was acknowledged | Held |
| F4 | A webhook gets each at least once, in order and under one id, through kills | Held |
| F5 | The mirror is always a true state of each database, and in the end equals it, through kills | Held |
| F6 | Only the scope `feed` and admins read a feed, and only within their pattern | Held |
| F7 | A commit stays in the feed for `--keep`, and survives what the commit survives | **Broken** by a full disk, and mended |
| B8, B11–B15, D16, D20, D22, D98, D99, D129 | Quick refusals, shared syncs, idle groups, bounded recovery, limits of time and memory | Silent: see [the benchmark](../../docs/performance.md) |
| B20, D2, D3, D44–D46, D49–D52, D122, D125–D128 | Two lost or restored disks, rescues, fences, copies that are set aside, a mistaken confirmation | Silent |
| D4, D114 | No clock decides an answer, and a key lasts 24 hours | Silent: all nodes had one clock |
| D37, D113, D117–D120, C5 | Stock clients and ORMs; our clients' values, cursors and adapters | Silent |
| D65–D68, D73–D79, D131, D161 | Lists, size limits, status, commands, metrics, procedures and usage | Silent |
| D82–D86, D165 | A cell works alone; `db move` | Silent |
| D90–D97, D162–D164, D166–D168 | Trials, holds and undoing of migrations; the corners of SQL; staged writes and large cursors | Silent |
| D100, D104–D106, D108, D109, D169, D171–D173 | The sandbox, TLS, other scopes, a change of secret, the audit log, deleted rows | Silent |
| D141, D142, D150–D155, F8 | A failing bucket, clones, recoveries, encryption, expiry and erasure; `db revert`, and the feed through a restore or rescue | Silent |
| D1, D39 | A write outlasts any one disk, and emptying one is safe | Held |
| D7, D8, D40, D41, D43, D111 | `--stop-timeout`; a returning node learns what it missed; volumes that are mounted late, twins and second foundings; a stalled reader of the log | Silent |
| D18, D19, D25, D30, D35, D116, D157, D158 | What holds the write lock; what outlasts a failover; a key with another body, or of a read-only token; a closed socket; the answers to a cancelled call, and the list of queries | Silent |
| D56–D59, D80, D130 | A full follower, the reserve, the log's limit, a stuck group, the sizes of cells, and a copy that writes outrun | Silent |
| D132, D134, D135 | Upgrades from builds before the last release, and to another SQLite | Silent |
| E1–E4 | `cluster stop` leaves whole files; `--trust-disks` and `--strict-start` change only who waits; a key's rows go only to its token; an unknown option is refused | Silent |
| E5–E7 | libSQL's stateless APIs; credentials from roles and programs; an archive has one writer | Silent |
| B1, B21, B22 | One Raft group for each database, in Go, and no waiting for what can be recomputed | Silent |

The manual itself takes back parts of B18, B19, D27, D42, D54, D58, D95, D136 and D151, in the known issues of [the README](../../README.md#known-issues) and [the manual](../../docs/known-issues.md).

## What the judge allows

- **`node confirm`** is run only after a disk was emptied or one node has failed, and only if two other nodes, or one among three, started within 15 s of that or were down. Any other wait fails the run. It excuses no wrong answer.
- **After a rescue,** a baton may be refused, and a feed may have the event `rescued`, or `replaced` if it has had no row. No row may be missing. The last record's checker added this, and nobody else has checked it.
- **`DATABASE_SUSPENDED`** must overlap a suspension of that database, or follow a request for one that got no answer.
- **The mirror and the feed** may show the first of two statements that one call sent outside a transaction. Those are two commits.

Two allowances of the runs below were later found too wide, and are gone:

- **One fault was judged only if every node was ready.** `/readyz` also fails on crowded CPUs and beside one restart, where no wait is allowed. And after a disk's loss, only further losses were judged.
- **`BAD_REQUEST` on a timeout** hid no wrong outcome, but was excused for every client and in every run, upgrade or not.

## The runs

Most had 90 s of faults, five secure nodes without TLS on their client ports, 24 ledgers and 24 clients, on crowded CPUs. One had 200 ledgers and 300 clients, on eight quiet CPUs.
Three had nodes built with `-race`, and two began on 8c37632c. All set `--log-limit`. The checks of the shell, of `token revoke` and of new databases were in only the last 20 or so.

| Commits | Runs | Failed | Faults | Acknowledged writes | Checked reads | Entries of feeds |
|---|---|---|---|---|---|---|
| dde3e70a | 16 | 1 | 310 | 147,343 | 98,553 | 112,854 |
| Several from 0b4a40c0 to b7d7c43e | 38 | 5 | 739 | 648,564 | 299,899 | 359,929 |
| bab34986 | 6 | 0 | 115 | 87,827 | 52,190 | 68,762 |

In no run was a write lost, doubled or applied in part, a refused one applied, or a read stale. These failed:

| Runs | What showed | Now |
|---|---|---|
| 1 | **On a full disk, the first write whose entry needed a new page dropped its database's whole feed,** with commits that no reader had got | Mended by b37f3a3f, and the profile passes. A write that deletes can still cost the oldest entries |
| 1 | **A data race:** the rounds' prefetch read a store's queue beside its checkpoint | Mended by 1678ba9d |
| 2 | Before `cluster upgrade`, a Go call that runs out of time just after its first attempt has that attempt's code, `BAD_REQUEST`. Its outcome is true | [Mended](../bugs/go-call-out-of-time-is-called-bad.md) |
| 1 | No write until a node returned that had been killed 0.2 s after all five started | That fits the documented wait. Its logs were not read, but [a later run](last-record-of-0.2.md#the-runs-before-it) met that wait in the same way |
| 1 | A SIGUSR1 before the node's first line was ignored | [A known issue](../bugs/early-sigterm-kills-a-node.md); the recorder now waits for that line |

## Read and attacked

| What | Result |
|---|---|
| The simulator's excuse for seed 4677 (49b459b6) | **Too loose**, and now mended. It no longer asked that two disks had been restored, and ended only at one acknowledgement in 200 |
| `/readyz` waits for keepers (d26c3d56) | 48 new clusters of three, 18 with one slow disk, had a node paused or killed as soon as all were ready. Each took a write within 2.6 s. The wait ends after a second, so it cannot keep a node unready, and is no guarantee either. There was no control, and the fault had shown once in 40 |
| `multiraft/steady`, against copies, skips, truncation, terms, configurations and late checks | Reading found nothing. The simulator could not see an acknowledgement of another leader's entry, as in cb17876a. It now can |
| Lone writes that share a transaction (af785c3d) | A cancelled one fails alone, with a key or without, and so does its repeat. `--no-ddl` and read-only calls among them change nothing. Earlier records never met this path, since each ledger had a full-text index |
| Service tokens on WebSockets | Nothing passed in six forms of request, after a narrower `hello`, between pipelined ones, or in an admin's open transaction. A revocation, expiry, suspension or new database of the name ends the write |
| Migrations that the mirror follows in place (e01223c0) | It equalled two databases after each of 1,492 rounds of random changes to tables and rows. The defaults `-0.0` and `TRUE` were left out, and 5 counted as 5.0: there the older SQLite that read the source gave other values |
| The feed inside shared transactions (72c4f096) | 39,072 commits of 24 writers, with `REPLACE`, triggers, cascades and failures, replayed to their database with every old value right |
| Polls for cold routes, shared syncs of directories, the filter of spent keys, templates on links, reused jobs | Reading found nothing. The record has no rescue, so it is silent on polls after one |
| Changed tests: c69e2ebb, 93bce2a2, 0bc87d43, 1d21cd2e | As strict as before |
| 7fd069b6 | As strict for a node that has settled. One that has just begun to lead may now be late for 2.8 s before it refuses calls, where it was 1.4 |
| 20d7fa73 | Looser in one documented way: status may call a backup behind for a while after a leader has moved |
| a8cf1a18 | **Slightly looser.** Two older tests also set `unfenced`, and from then on no longer notice a rescue beside a majority. The new test should have a flag of its own |
| 89b6107a | Fair, since a real machine does not unmount as it boots. But up to 0.9 s of the gain after a power loss is the benchmark's |
