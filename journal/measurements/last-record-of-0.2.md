# The last record of 0.2

[The recorder](../../test/independent/record/README.md) ran on a944898a, after the last change to the server. The checker, a model, wrote none of the product, and the verdicts are model-labelled.
The judge reads only what clients sent and got, and caught each of 33 planted lies.

**In no run was a write lost, doubled or applied in part, a refused one applied, or a read stale.** Three of 18 runs failed, on [a wait and a refusal](#what-failed).

## The runs

Each ran once, three at a time on four CPUs. Most had five secure nodes without TLS, backup, 24 clients and 90 s of faults. Their seeds are 9201 to 9218, in this order.
All but `elastic` ended with a `backup recover` into an empty cluster.

| Profile | Faults | Acknowledged writes | Checked reads | Result |
|---|---|---|---|---|
| `mixed` | 16 | 4,319 | 4,176 | Held |
| `bucket`: S3 that hangs, hangs up or loses answers, beside crashes | 18 | 3,603 | 3,131 | Held |
| `rescue`: two nodes lost, emptied or restored; 22 rescues of databases | 4 | 8,298 | 7,550 | Held |
| `disks` | 10 | 5,716 | 5,249 | Held, with two confirmations |
| `power` | 10 | 5,625 | 5,044 | Held, with one |
| `starts`: a kill within 3 s of a start | 15 | 5,562 | 4,874 | Held |
| `network` | 26 | 3,309 | 3,119 | Held |
| `drain`: a removal within 4 s of a join | 4 | 4,376 | 3,878 | Held |
| `full` | 14 | 5,485 | 5,096 | Held |
| `mixed`, beside 8c37632c until `cluster upgrade` | 13 | 8,912 | 7,072 | **Failure 1** |
| `posts` | 31 | 13,010 | 2,536 | Held |
| `three` | 19 | 6,349 | 5,303 | Held |
| `calm`, for the planted lies | 0 | 3,776 | 3,451 | Held |
| `elastic` | 18 | 6,377 | 5,675 | **Failure 2** |
| `backup` | 22 | 5,125 | 4,401 | **Failure 2** |
| `names` | 18 | 3,551 | 3,265 | Held |
| `blind` | 21 | 4,840 | 4,103 | Held |
| `hasty` | 21 | 7,075 | 6,168 | Held |
| All | 280 | 105,308 | 84,091 | |

Flotilla's three clients and its shell made 11,949 of those writes. Readers of feeds got 77,410 entries.

## What failed

Neither is mended, and the judge excuses neither.

1. **`node confirm --all` answers `NOT_FOUND` at a node of the last release.** All five nodes had just started when one was cut off, so two of the new build waited, as documented.
   Status advised `--all`, and the recorder sent it to an old node, which has no such route. No database took a write until the cut ended, 49 s later. Asking a new node, or confirming each by name, was not tried.
2. **A fork at the very last time that `db history` lists is refused while later writes cannot be saved.** It waits 10 s or more, and gets `NOT_RESTORABLE` with that state's bookmark. This happened 14 times, and earlier times were served.
   By the code, `History.Passes` wants a later change in the bucket. Both runs lost all power a second after backup began, so some ranges were a single moment.
   No bookmark was then given for 40 s in one, and for 103 s in the other, whose nodes all restarted four times. That fits a [watch of 35 s](../decisions/one-live-writer.md) that each such restart begins anew. There was no gap in the end.

## The promises

[promises-of-0.2.md](promises-of-0.2.md#the-promises) says what each id means.

| Ids | Subject | Verdict |
|---|---|---|
| B2–B6, B16, B19, D5, D6 | Acknowledged writes last, in one order, on identical replicas | Held |
| B7, D10–D15, D17, D63 | Reads, reports, transactions and exports are linearizable | Held |
| B9, B10, D21, D23, D24, D26–D29, D31–D34, D36, D112, D115, W1, W3 | A call has one outcome, and is told it truly | Held |
| C1–C4, C6, S1 | Our clients write once; service tokens | Held |
| B17, B18, D1, D38, D39, D42, D121 | An emptied or restored disk is caught | Held, with 8 emptied and 2 restored. Damage was met only [earlier](#the-runs-before-it) |
| D2, D49, D51, D122, D126, D127 | Two lost disks give no stale answer, and a rescue loses nothing that a third has | Held. Silent on lost nodes that still run |
| D71, D123 | One fault needs no operator | Held in 33 of 34: all ledgers wrote within 8.1 s, and in four of those only after 6 s. The other was a documented wait |
| D124 | `node confirm` ends a wait, and loses nothing | Held three times; **broken** by failure 1 |
| D9, D47, D48, D53–D55, D72, D107, D110 | Signals, salvage and full disks | Held; one salvage |
| D60–D62, D64, D69, D70, D87–D89 | Names, joins, removals and migrations | Held |
| D101–D103, D156, D159, D160, D170 | Tokens, cancellations and suspensions | Held |
| D133 | The last release runs beside this one | Held, but for failure 1 |
| D136, D138–D140, D143–D149 | The backup is exact and has no gap, also after the bucket has failed | Held |
| D137 | Every listed moment can be restored | Each fork was exact; **broken** for the last moment by failure 2 |
| D150 | A recovery has every write, and the old tokens work | Held 17 times, after a clean stop |
| F1–F6 | The feed, the webhook and the mirror, also through a rescue | Held |
| F7 | The feed keeps a commit | Held here; **broken** earlier, and now a stated limit |
| All others | | Silent |

**It cannot speak to** speed, memory or full size; wrong clocks; TLS, the sandbox and stock clients; clones, or a bucket that loses or damages objects; credentials from a role;
a rescue that must give up writes; a mistaken confirmation; or anything rarer than about one in 280 faults.

A second model then read the judge, and found it too lenient in three places, which are not mended. None of them touches its checks of rows and reads.

- **Any `reset` in a feed excuses a gap of any length**, whatever its cause. So the verdict on F1–F6 cannot rule out entries that were skipped behind a needless reset.
- A feed's `rescued` and `replaced` events pass too readily in a run with a rescue, and nothing checks that `rescued` appears.
- A run's first rescue excuses every later refusal of a baton, in any database.

## The runs before it

There were 33, from 4d72eed5 to a372038a, with 429 faults, 279,182 acknowledged writes and 227,676 checked reads. They also met rotten files, cells, a bucket that is full or busy, and two had nodes built with `-race`.
None lost a write or read stale data. Three more never began, since the recorder's S3 server did not start. Seven failed:

| Runs | What showed | Now |
|---|---|---|
| 1 | **On a full disk, plain inserts were recorded as `reset`, and trimmed a commit that no reader had got.** Their trigger wrote to a full-text index, whose own `REPLACE` counts as a deletion. On one node, 12 such updates became resets where a plain table's were refused | Not mended. [The manual](../../docs/reference/feed.md#cost-and-limits) says so, and the judge still fails a `trimmed` |
| 1 | No write for 47 s, after a kill 126 ms after all five had started. The logs name the documented wait for the dead node. The recorder gave `status` 5 s, and it takes 8 to 9 s then | It waits longer. Five more such waits each ended with `node confirm --all` |
| 1 | The Go client's `BAD_REQUEST` before `cluster upgrade` | Mended, and in neither upgrade since |
| 3 | The judge did not know what a rescue brings | It now [allows that](promises-of-0.2.md#what-the-judge-allows) |
| 1 | Among four nodes a rescue took in the directory, and revoked the tokens, as documented | The profile needs five. Only tokens were at fault in that record |

**A removal beside a copy** was tried 23 times in all, and each node exited 0. Six attempts were refused first, for replicas or a copy that was set aside. Nothing shows that any met [the race that remains](../bugs/drained-node-receives-a-replica.md).

## Read, and tried alone

| What | Result |
|---|---|
| The limit on an issuer of credentials | With an issuer or a program that hangs, six uploads at once all failed within 10 s. One that takes 6 s is heard at the second attempt. By the code, a program that never ends is never run again until the node restarts |
| The role that stands in for an unreadable profile | It also does so, without a word, for a file that `AWS_SHARED_CREDENTIALS_FILE` names |
| `mended`, for replicas without a leader | It cannot hold a log for ever, since each mend gets further. It counts for one attempt only, so a single failure after slow progress can still leave a listed gap |
| A drain that counts copies | Both counts come from one reading, so no copy falls between them |
| The rewritten manual | No promise is weaker. Eight notes on limits had gone, or stood only in the journal, and are back |
| Changed tests | As strict as before, but for two. A split test of long writes had dropped an assertion, which is back. The native client's "no sound transaction is refused" now first shows each node its habit, so a new test holds a new host to "commits, or is refused whole" |
