# The cheaper write and the shorter silence, checked by another

A model that wrote none of the code since bbdd1d78 read its new paths, and tried to make it lose a write, answer wrongly, crash or hang. The verdicts are model-labelled.
Each run was made once, on a crowded machine, with builds from 67f91662 to 3ca8553c. The change feed, service tokens and the new clients were left to another.

## What broke

Each is mended, and its test was seen to fail first. No acknowledged write was lost from a database.

| Case | What happened | Found by |
|---|---|---|
| Two calls [share a transaction](../decisions/shared-transactions.md), and the first gives an old orphan its parent | The second committed a child without a parent. SQLite's count of deferred violations had gone below zero, which it does not report | Reading SQLite's source |
| A client hangs up, or sends more, during its call | The loop read the reply to prefetch it while the call wrote it. A torn slice would have ended the node | Nodes built with `-race`, under kills |
| All machines lose power while replicas move | [The backup got a gap](../bugs/gap-after-a-reboot-of-all-machines.md) beside a bucket that worked | A recorded run |
| A database arrives during the first migration | [It was left alone](../bugs/second-visit-leaves-a-database-alone.md), and got no further one | A recorded run |
| A first migration rebuilds a table with `INSERT INTO u SELECT credit, debit FROM t` | It passed for harmless, and a second run would have swapped the columns back | Reading |

Only the first two came with the faster code.

## What held

**Answers beside those of bbdd1d78.** Two single nodes got the same random calls, and every response and, at intervals, every table was compared. A few shapes were repeated with other arguments, so that series formed and intents were kept.
They had conditions, failures in the middle, triggers that raise, cascades, changes of the schema between calls, stored SQL, keys, size limits, read-only tokens, malformed values and four kinds of client.
Of about 210,000 calls, some differed by intent (the counters that ab786f7e refuses, and new advice in messages) or by chance (random rowids). A few differed in which write met a size limit, in either direction and only beside keys, whose records
have clocks in them. The last two runs, of 99,000 calls with those causes taken out, agreed throughout.

**Shared transactions.** 4,200 random turns were answered as by a database that got its calls one by one. They had lone writes, `RETURNING` that fails or is too large, views, self-references and about 700 failures of a shared transaction.

**Busy databases beside a model.** Each writer knew what its tables must hold, and numbered its writes so that a lost one, or a refused one that was applied, fails the next. Pages had 512 to 65,536 bytes, half of the files `auto_vacuum`.
There were `VACUUM`s, writes of up to 12 MB and large rollbacks. Nodes were killed, paused, stopped and wiped, alone, in pairs and all at once, and at the end the files of each database were identical.
A build for this purpose took its memory to be 96 to 512 MB, paused sharing only briefly after a failure, and counted the new paths.

Nine runs had 176 faults and 1,554,000 acknowledged writes, and none was lost or wrong. They counted 23,000 checkpoints from a capture, 281 takeovers from a standby and 27,000 shared commits.
In three, each start took 8c37632c or the new build by chance, on the same data. Two had `-race`: the first showed the race above and no other, and the second none.

**Recorded runs.** Clients wrote down what they sent and got, and a judge that shares no code with Flotilla checked that against the promises. Each node had its own network and ext4 image, and the backup was on.

Sixteen runs of one to two minutes held, with 436,000 operations. They had kills, pauses, cuts, power losses, wipes, restored and rotten disks, full disks, large writes, and nodes that joined and left.
Two mixed 8c37632c with the new build in the same way, and one had `-race`. Besides the two runs that found the bugs above:

- One run with backups failed because a fork at the very moment of the last saved write was refused for 35 s after a power loss. That is [the watch](../decisions/one-live-writer.md), and the refusal names the bookmark that works. The judge now allows it.
- Two runs were given up: a node was wiped while others restarted, and those waited for `node confirm`, as the manual says. The first passed once the recorder ran that.

## By reading only

- Nothing was found in steady replicas, captures and standbys, the zeros ahead of the log, the pass over the log, or the quick refusals. But this reading missed the fault of a resumed follower that cb17876a mends, and so proves little.
- ea2d8e44, da3b28b0, 5135f31b, 7546ff50 and a4435e5a do what they say. Only their own tests and the recorded runs exercised them.
- On full disks under load, a `DELETE` or an `UPDATE` in place can be refused for long if one with the same text has just failed to fit, since all of a node's databases share twenty trials a second.
- A node that starts in a busy cell asks its peers for their routes before `cluster upgrade` too. One of 8c37632c cannot answer, and it then asks the next.
- Not tried: tokens without DDL, cancellations inside a series, a real shortage of memory, and `test/independent`.

## Changed tests

| Test | Verdict |
|---|---|
| `database/panic_test.go` (004517ab) | As strict. The assertions are the same, and the panic can no longer go to the read |
| `node/collector_test.go` (2c88c994) | Stricter: it takes Go's earliest start for every size, and keeps the lower bound |
| `sim/departure_test.go` (e07441dd) | As strict. It drops the mending of a link that was never cut, and adds two waits that must end. Its last kill now meets a group that is whole |
| `sim/inquiry_test.go` (e07441dd) | As strict. The same 60 seeds are judged, and more until both outcomes have come |
| `sim/deposed_test.go` (f2af0856) | Stricter. The assertion is the same, and the late answer now meets a read that waits |
| `sim/moves_test.go` (91e2ba7f) | As strict. All news of the removal is still lost |
| `simulation/forgetful_test.go`, `security/rescue_test.go` (a4435e5a) | The first asks the same through one call. The second is stricter: a known bug has become an assertion |
| `database/feed_test.go` (c94f4b6c), `flotilla.test.js` (7e17f036) | Both are newer than bbdd1d78. The first keeps its assertions. The second shows more directly that work is not run again after a write, and no longer has a transaction that retries within it |
| `multiraft/limits_test.go` | Another claim, for the new budget: pending changes now give way to loans. It is checked for 17 orders, with the same bound |
| `catchup_test.go`, `offheap`, `pages`, `bench/report`, `survey_test.go` | They follow new constants and signatures, or add cases. Two known bugs have become assertions |
| Three tests of `files` and one of `pages` that were removed | They pinned the earlier warming and standby, which are gone. `standby_test.go` in both packages covers what replaced them |
| `drivers/faults_test.go` | The same for Go. The new languages get one database and not three |
