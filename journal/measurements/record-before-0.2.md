# The clients' record, before 0.2

[The recorder and its judge](promises-of-0.1.md) ran on five nodes that shared five crowded CPUs with other checks. The checker, a model, wrote none of Flotilla's code, and the verdicts are model-labelled.
The judge reads only what clients sent and got. It caught all 25 planted lies, four of them new.

## What 0.2 adds to [the promises](promises.md)

| Id | Promise | Checked |
|---|---|---|
| N1 | The Go client's `Exec` and `Batch` are applied once, also when repeated with `WithKey`, and tell their true rowid | Yes |
| N2 | `ErrNotApplied` means never | Yes |
| N3 | At most one run of `Transact` commits, and it follows what it read | Yes |
| N4 | Of all calls of `Once` with one key, at most one commits, and one has if any returned no error | Yes, with up to three racing callers and a late one |
| N5 | A `Commit` after a lost step commits nothing | Yes |
| N6 | `DATABASE_SUSPENDED` changes nothing, and comes only during a suspension | Yes |
| N7 | A cluster of 8c37632c upgrades node by node under load, and can go back until `cluster upgrade` | Yes, with backup on |
| N8 | After a power loss that one disk does not survive, `node confirm --all` ends the wait and loses nothing | Yes, three times |
| N9 | Full disks leave no gap in the backup | **Broken** in one run of four |
| N10 | Two restored disks are caught, a clone leaves its original's archive alone, and the new refusals of stock clients and migrations | Only by their reproductions |
| N11 | `cluster stop`, `--trust-disks`, a key's rows for one token only, and the refusal of unknown options | No |

The recorder was adapted in two ways: it takes `DATABASE_SUSPENDED` as a refusal, and it confirms nodes if status asks for that and no disk was restored.
A third of the Go client's calls went through a transport that loses requests and answers, and delivers some requests late.

## The runs

| Commit | Faults | Their number | Acknowledged writes | Of those, in Go | Checked reads | Result |
|---|---|---|---|---|---|---|
| 80750a97 | Crashes, cuts, power, slow disks | 19 | 6,618 | 1,568 | 12,087 | Held |
| 80750a97 | The same, beside nine changes of binary and `cluster upgrade` | 26 | 5,595 | 355 | 10,424 | Held |
| 80750a97 | Emptied, restored and rotten disks | 20 | 4,206 | 730 | 6,317 | Held |
| 7c2cc8bb | Power, with an emptied disk | 6 | 699 | 111 | 1,250 | Failure 1 |
| 7c2cc8bb | The same seed | 18 | 3,477 | 867 | 5,489 | Held |
| 7c2cc8bb | Full disks, power, emptied disks | 27 | 5,372 | 958 | 9,606 | Failure 2 |
| 3a85ab75 | Cuts and pauses | 26 | 4,518 | 1,437 | 6,439 | Held |
| 3a85ab75 | Full disks, kills, pauses; two runs | 45 | 8,807 | 1,378 | 16,519 | Held |
| ab46d504 | The seed of failure 2, shorter | 17 | 3,081 | 482 | 5,088 | Failure 3 |
| ab46d504 | An upgrade as above, with the Go client from its start | 22 | 4,580 | 1,419 | 6,918 | Failure 4 |
| 5f32e49b | Emptied, restored and rotten disks | 10 | 4,147 | 877 | 6,720 | Held |
| | | 236 | 51,100 | 10,182 | 86,857 | |

In no run was a write lost, doubled or applied in part, a refused one applied, or a read stale.

1. **The recorder's own fault.** It sent no token with `status`, so it never confirmed, and four nodes waited for ten minutes. One `node confirm --all` then made the cluster healthy within 10 s.
2. **Two gaps in the backup, beside a sound bucket.** Both were listed. Disks of 256 MiB, with logs of 32 MiB, were filled for seconds at a time, some to the last block.
   One gap ends as a node was paused beside one with no free block. The other ends as a node's disk was emptied, 15 s after two had had none.
   By the code, `wal.Writer.toHold` holds nothing for the backup in the last file of a log that cannot grow. That this is the cause was not proved, and three more runs had no gap. [It was one of two causes](../bugs/full-disks-without-a-leader-leave-a-gap.md).
3. **An undelete left a database alone as if it had been imported,** and answered `MIGRATION_FAILED`. It had been created empty, had a table and no migration yet, and twelve attempts had been refused on full disks.
   A plain undelete migrates it. By the code, `mayBeFromElsewhere` is true once the directory's entry names another group, as it may after a failed attempt. That was [reproduced later](../bugs/failed-undelete-forgets-a-past.md).
4. **Two of the Go client's errors before version 4.** A write under `WithKey` that was made before `cluster upgrade` and repeated after it got `ErrKeyUsed`, and not its result, since the client sends other bytes then.
   And two calls that ran out of time had the code `BAD_REQUEST`, of their first attempt. Each outcome was true.

After a power loss of all nodes, revocations and suspensions answered `OUTCOME_UNKNOWN` for up to 17 s, as is documented. Four calls on WebSockets were refused only after 26 to 29 s, across several faults.

## Month end

    flotilla bench month-end --secure --scale 0.1 --rate 1000 --duration 20s --phases steady,kill,pause,rolling,kill-all --serve-flags '--log-limit 256MiB'

At 80750a97 the audit passed: 361,009 acknowledged postings were there once, 8,113 refused ones were not, 35,600 reads were right, and 6,000 databases balanced with equal replicas.
The nodes shared their CPUs with the load and other checks, so the times mean little: the steady phase, the kill and the pause missed their bars, and the rolling restart met its own.

## The reproductions

All 199 scripts of earlier bugs ran once, at 80750a97 or 7c2cc8bb, and 188 are gone. Six of those were adapted to a later refusal, and the backup's rescues were given `--lost-are-off`. No control was run.

| Still shows | Why |
|---|---|
| A `Commit` after an unanswered call with `libsql-client-go`; two nodes left of five; one dead machine of three; a full follower; a log past its limit; refused parts of SQLite | Known issues in the README |
| Usage lacks one row of about 9,500 after a cut and a stop | A stated limit: in a second run, which read that, the report called the day incomplete |
| A lone `PRAGMA foreign_keys = OFF`; migrations with a `TEMP` table or a string in double quotes | Refused on purpose |
| Each scrape lists the bucket; two seconds of `SlowDown` end a restore | Not yet worked on |

## Not covered

Rescues, `backup recover`, a failing bucket, wrong clocks, cells, proxies and stock clients were met only by the reproductions. No run was at full size. [The last record](last-record-of-0.2.md) has the first three.
