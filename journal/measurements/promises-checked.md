# Checks of the promises, by commit

Someone who had not seen the code wrote a recorder and a judge of [the promises](promises.md). Every node is a process with its own network
and disk. Clients record all that they send and get while nodes fail under load, and the judge reads only that record. Scripts try the smaller
promises one by one. Several clusters shared a few CPUs, so nodes were often short of CPU.

| Commit | Recorded runs | Faults | Acknowledged writes | Checked reads |
|---|---|---|---|---|
| 31ebb87 | 40 | 444 | 291,633 | 423,361 |
| Five commits from f5cafe3 to 50820d2, each in part | 94 | 1,069 | 603,436 | 682,295 |
| e27495b | 30 | 405 | 339,757 | 327,358 |
| 90d2960 | 30 | 429 | 289,985 | 347,816 |

These promises were broken in some run. All others held wherever they were checked.

| Promise | How | 31ebb87 | e27495b | 90d2960 |
|---|---|---|---|---|
| B5, B7, B18, B19 | [An old disk votes](../bugs/loss1-old-disk-votes-without-a-witness.md) | broken | held | held |
| D1, B20 | [Rot in idle replicas](../bugs/loss9-idle-rot.md) | broken | held | held |
| D5, D6 | [Plain files after all nodes stop](../bugs/wrong13-clean-stop-leaves-writes-out.md) | broken | held | held |
| D12 | [A snapshot from `BEGIN`](../bugs/wrong16-snapshot-taken-at-begin.md) | broken | held | held |
| D27, D66 | [A deletion's 404](../bugs/wrong10-deletion-answers-404.md), [a size limit undone](../bugs/loss10-size-limit-undone.md), which showed in only one run of four | broken | held | held |
| D31, D32, D91 | [A repeated `COMMIT`](../bugs/wrong1-repeated-commit-on-a-snapshot.md), [a named `ROLLBACK`](../bugs/wrong4-named-rollback.md) | broken | held | held |
| D54, D55, D56 | [Full disks hang databases](../bugs/two-followers-without-room.md), which this check found | broken | held | held |
| D96 | [`ALTER COLUMN`](../bugs/wrong5-alter-column-breaks-constraints.md) | broken | held | held |
| D103 | [Revocations](../bugs/access1-repeated-revocation.md) | broken | held | held |
| B9 | [A refused repeat of `COMMIT` appears after a rescue](../bugs/wrong15-repeated-commit-and-rescue.md) | broken | **broken** | **broken** |
| D21, X23 | [Reads wait](../bugs/promise1-reads-wait-for-a-statement.md) | broken | **broken** | **broken** |
| D95 | [Some of SQLite is refused](../bugs/promise2-parts-of-sqlite-are-refused.md) | broken | **broken** | **broken** |
| D58 | `log/` took up to 17.8 MiB of a limit of 16, under writes of 3 MB on full disks. That may be [its stated exception](limits.md); nobody has shown it | | one run of 3 | one run of 3 |
| D71 | A node restarted, and another was paused 0.15 s later. The first [waited for it](../bugs/loss1-old-disk-votes-without-a-witness.md), as it must, and said so | | once | not met |

On 58277b0, a database with a majority never served again after a restored node had retired, in three runs of three with `--strict-start`. No later
commit showed that.

The check does not catch three bugs even on 31ebb87, so it says little of their fixes: [a majority stuck behind a skip](../bugs/loss4-stuck-behind-a-replica-without-a-file.md),
[FTS5 without memory](../bugs/loss7-fts5-after-out-of-memory.md) and [the panic](../bugs/crash2-panic-in-a-call.md). It ran the
[restores that look like restarts](../bugs/restored-volume-looks-like-a-restart.md) only with `--strict-start`. It has not covered B15, X2, X3, X10, X15, X17, X21
or X22, nor clocks, limits on memory, slow disks, XFS, `--insecure`, hostile tenants or `flotilla node confirm`.

## Later checks

The check of adc3ad1 was written afresh, again without sight of the code. It had 169 runs, with 2.67 million calls, 475,000 acknowledged writes and about
1,500 faults or attacks. It added old disks whose witnesses are away, `flotilla node confirm`, rescues under load, XFS, rot, failed syncs, overload, and
hostile tenants on nodes of 3 GB, which peaked at 1.7 GB. It has not covered clocks, B15 and X22 at full size, or the stock clients.

The same runs were repeated on b7c0ea5 and on c48b3ec, with 1.3 and 1.2 million calls, and about 800 faults each.

| Promise | How | adc3ad1 | b7c0ea5 | c48b3ec |
|---|---|---|---|---|
| D6 | [A stop beside dead peers](../bugs/stop-beside-dead-peers-exits-0.md), which this check found | **broken** | held | held |
| B18 | [A restored volume that looks like a restart](../bugs/restored-volume-looks-like-a-restart.md) | **broken** | **broken** | **broken** |
| B19 | [Lost nodes that still run](../bugs/lost-nodes-that-still-run.md) | **broken** | **broken** | **broken** |
| B17 | [Founders without volumes](../bugs/founders-without-volumes.md) | **broken** | **broken** | **broken** |
| D29 | [A late repeat](../bugs/late-repeat-is-applied-again.md) | **broken** | **broken** | **broken** |
| D31 | [A refused `COMMIT`, and then a rescue](../bugs/wrong15-repeated-commit-and-rescue.md) | **broken** | **broken** | **broken** |
| B1 | [The directory is down](../bugs/database-waits-for-the-directory.md) | **broken** | **broken** | **broken** |
| D95 | [Some of SQLite is refused](../bugs/promise2-parts-of-sqlite-are-refused.md) | **broken** | **broken** | **broken** |
| B8, D71 | Under overload on shared CPUs, a database took no write for 39 s. [The fix that caused it](../bugs/bulk-writers-escape-their-line.md) was undone | held | **broken** | held |
| D58 | `log/` took 17.75 MiB of 16 under writes of 3 MB, which looks like [its stated exception](limits.md) | see below | script failed | **over** |

All others held. On adc3ad1, three runs that judge time each failed once on shared CPUs, and held twice alone. D58 was once exceeded by 36 bytes, which nobody has explained.

Three testers also had adc3ad1 and its code, one each for the core, the clients and the operator's tools. Each bug that they found says so in its file.

## With clocks and the stock clients

The check was then extended to 181 runs, with skewed clocks and the stock clients. On 0434a52 the earlier 169 were run, and the new ones as they were written.
The whole was run on fd52371 and on 6666912, with 1.6 and 1.7 million calls, and about 1,000 faults each. Of the 181, 167 and 166 held.

| Promise | How | 0434a52 | fd52371 | 6666912 |
|---|---|---|---|---|
| B1, B17, B18, B19, D29, D31, D95 | The seven open bugs of the last table | **broken** | **broken** | **broken** |
| D101, D103 | [A crash with clocks behind](../bugs/crash-forgets-the-time.md), which this check found | **broken** | held | held |
| D95 | [An imported stored column](../bugs/imported-stored-column-drifts.md) | **broken** | held | held |
| D4, D103 | [Tokens](../bugs/token-dated-beyond-the-cluster.md) and [revocations](../bugs/fast-clocks-push-revocations-ahead.md) with clocks ahead | **broken** | **broken** | **broken** |
| B19, D10, D37 | [The native client stays in its transaction](../bugs/native-client-stays-in-its-transaction.md). On 6666912 it also read stale data (B7), presumably in that transaction | **broken** | **broken** | **broken** |
| D6 | [A node that was cut off](../bugs/cut-off-node-stops-with-an-old-file.md) | **broken** | **broken** | **broken** |
| D58 | [Spills under writes of 3 MB](../bugs/small-log-spills-without-a-fault.md), which this check found | **broken** | **broken** | **broken** |
| B8 | A read beside programs that hog the CPU [ran into its time limit](limits.md) | **broken** | held | held |
| D54 | The script wants a stop on full disks to exit 0, and some exit 75: see below | held | **broken** | **broken** |
| D56 | One replica was behind, with no room for its new copy, when a second disk was filled. That database took no write for the 10 s that it was given | held | once | held |
| D71 | A node restarted, and another was paused 0.12 s later. The first [waited for it](../bugs/loss1-old-disk-votes-without-a-witness.md), and said so | not met | not met | once |

The stops on full disks were repeated 36 times, and each node's files were then read. On 6666912, ten exited 75, and exactly those lacked acknowledged writes.
On 0434a52 all exited 0, and 14 lacked writes. So [75 is the true answer](../bugs/stop-while-catching-up-exits-0.md), and the script was corrected later.

On 0434a52, 6,000 databases at a sixth of their size and 10,000 writes/s once took almost no writes for a minute after all nodes were killed. The machine was overloaded. Three
repeats did not show it, nor did three runs of d62e912 [on a quiet one](cost-of-the-fixes.md). It is unexplained. Still not covered: B15 at full size, over 56 nodes, and Prisma.

## The last checks

The 181 runs were repeated on four commits, each with a new seed. a32878e is the last that changes the server. Its check had 1.7 million calls, 322,257 acknowledged
writes and 1,030 faults.

| Promise | How | bbb2ee4 | 3f9cc73 | 7a99dbb | a32878e |
|---|---|---|---|---|---|
| | Runs that held | 164 | 167 | 168 | 168 |
| B1, B17, B18, B19, D4, D6, D29, D31, D37, D58, D95, D103 | The open bugs of the last table, in 13 runs | **broken** | **broken** | **broken** | **broken** |
| D73 | [Two signals at once](../bugs/second-signal-says-nothing.md), which this check found | **broken** | held | held | held |
| D56 | [A replica wants room for a second copy](../bugs/replica-needs-room-for-a-second-copy.md), which this check found | in a repeat | **broken** | not met | not met |
| B8 | [A starved read](../bugs/starved-read-is-called-too-long.md), in a run apart from the 181 | **broken** | not run | not run | not run |

Three checks in the scripts were wrong, and were replaced after bbb2ee4 by someone who had not seen the code. Another reader accepted each.

- A stop on full disks may exit 75, but only with a file that lacks a write. Exit 0 needs files that have every one.
- Status may be healthy after disks have filled, since room can return. A node is then killed, and every database must take a write.
- One script divided a node's memory by a single socket. It now tries all 9,000, with the same bar.

The stale reads (B7) that the native client's run shows at times [come from its stuck connection](../bugs/native-client-stays-in-its-transaction.md). A new record of
administration under faults held in ten runs on bbb2ee4, with 513 faults.

On 3f9cc73, 111 of the 114 reproductions of the bugs of 31ebb87 were gone, two of them only with `--strict-start`, and three could not run. One's set-up is refused by the
shares of memory, and another's damaged file by the import. The third failed to flip its bit; on a32878e it ran, and its bug was gone.

On bbb2ee4 the code under `test/` passed with the race detector. The nodes that it started were built without.

`elastic.TestCellsSplitAndMerge` fails now and then if it is starved: with three clusters of 17 nodes on four CPUs, once in 15 runs on bbb2ee4 and once in 6 on later code.
While names change cells, a lookup then outlasts a call's 3 s, and the call gets `NOT_APPLIED`. [Lookups no longer wait](../decisions/thousand-nodes.md#no-call-waits-for-a-split).

`elastic.TestGrowAndShrink` failed once on a32878e, in a `make test` that shared its machine and disk with the check above and with the simulator. One node kept 69 leaders
for two minutes, where 66 are allowed. The cause is not established, and 24 runs under load did not repeat it. The balancer holds leaders back for minutes
[after a disk has been behind](../bugs/slow-disks-still-bring-elections.md), and from nodes that have refused calls; either would fit. The test has not been changed.
Later, 40 simulated runs with noisy loads and five real ones with slow syncs and pauses did not repeat it either. One of those did refuse three calls. At so low a load, one refusal was enough to make a
node's load count 14% more for minutes, so that now takes five a second. Whether it was the cause is still not known.

## With keepers

The outside recorder and judge were adapted to `cluster init` and `db token`, and given block-level restores among three, four and five real processes, under load and beside other faults, with default flags.
They catch d1d15c9. On 316f3ce there were 21 runs, with 480,076 calls, 1,097 faults and 210 restores. Nineteen held, and one is in the table below.
**The other, among five nodes, had three violations whose kind is unknown: its record was deleted before it was read.** 175 later runs point to [a restore beside a stand-in directory](../decisions/restore-beside-a-stand-in.md).
No record that was read shows a stale read or a lost write, nor do those of 276 restores on the commit before. Rescues, the upgrade, backup, cells, clocks and the stock clients were not part of these runs.

| Found | Outcome |
|---|---|
| Five nodes needed an operator for one dead machine, if two had lost power 2.5 s before the rest | Mended: a list goes down to two only after 10 s |
| Two of five were confirmed and took writes. One died, the other was restored, and the three that returned served stale reads and lost 27 acknowledged writes | Mended: a confirmation never shortens a list |
| The price of that: among three, one node is away for 10 s, and a second loses its disk. When the first returns, all is down until `db rescue --all --accept-data-loss`, which then rescues and loses nothing | Open. It needs a way to give up one disk that does not speak of losing data |
| A restore while another node runs on an empty directory in place of its volume left three to six databases without a majority, once on each commit | [Two lost disks at once](../decisions/restore-beside-a-stand-in.md). A rescue loses nothing |
| After restores, one set-aside copy of a database that was long deleted often stays | Open, and not looked into. It takes a purge |

Seeds 72,000,000 to 72,049,999 of the simulator pass on 316f3ce. The scenarios pass their usual ten seeds there, but with `-takes 60` four fail, none with a wrong answer:

| Scenario | Seeds | Says |
|---|---|---|
| `TestFollowerSkipsIfTheOneFurtherBehindCannot` | 16, 34, 50 | The database cannot be read |
| `TestRecoveryDoesNotFillTheDisk` | 34, 50 | A copy began that does not fit |
| `TestFullDisksWithFullLogsTakeTheDirectorysWrite` | 48 | Its set-up: the log does not fill |
| `TestStopBesideARottedReplicaIsNotCleanWithoutTheLastWrite` | 58 | Its set-up: the file is level |

Their causes were not sought.

## After the log, the pages and the loop were rewritten

The same recorder and judge got faults for these new promises, from someone who had written none of that code. In most runs a node gets one, two or three CPUs at each start, so that
[the polled loop](../decisions/polled-loop.md) and the other meet in one cluster. Some runs use TLS, and some have 100 busy databases and pauses of 300 to 1,000 ms.

| Id | Promise | Fault |
|---|---|---|
| N1 | SIGUSR1 exits 75 soon and loses nothing, and exit 0 of a stop beside it stays true | One node, several in turn, or all, with power loss during and after; goodbyes of nodes that have since returned |
| N2 | A node that was away for longer than the log lasts [is repaired](../decisions/repair-by-pages.md) | The power of that node, of another or of all is cut as the file `repair` appears |
| N3 | Reads and restarts work on full disks, and writes resume | Disks filled, at times to the last block, and then repeated power loss |
| N4 | A revocation by id holds at every node within 10 s | Probes in each run; a minority that missed it returns when all who know are gone |
| N5 | A good token works, and `observe` cannot export | Probes in each run |
| N6, N7 | A fork is the state at its time; a bookmark names the present | Each fork is judged as a read at that time |

| Commit | Runs | Held | Faults | Restored disks | Acknowledged writes | Checked reads |
|---|---|---|---|---|---|---|
| 612fe9f | 21 | 16 | 479 | 17 | 74,409 | 163,578 |
| 701852c | 24 | 24 | 395 | 9 | 66,566 | 133,497 |
| 9e6a968 | 32 | 32 | 765 | 73 | 194,988 | 362,250 |
| b0ab080 | 27 | 27 | 526 | 11 | 101,541 | 213,522 |

No record shows a lost write, or a stale answer to SQL. The five runs that failed had these causes:

| Promise | Found | Outcome |
|---|---|---|
| N7 | Just after a power loss, `db history` gave a bookmark of 8 s before, whose fork lacked five acknowledged rows | Mended: it gives none unless the present is saved (`backup.TestABookmarkIsNeverOfThePast`). An error was rejected, since the ranges are wanted just when a database is down |
| N4 | A restored or emptied disk, or peers that had died, [vouched for a revoked token](../bugs/lone-node-serves-a-revoked-token.md) | Mended for acts. **Such a node still lets that token look**, and the guide now says so |
| N2 | A log of 16 MiB under 16 MB/s lasts less than the 5 s between packs. Power losses then left gaps in three histories, with the store healthy, so status stayed at risk | Not mended. The gaps were listed, and the guide now names this cause. Later runs of repair have no backup |
| D38 | [A restore beside a stand-in directory](../decisions/restore-beside-a-stand-in.md) cost three databases their majority, so those could not be checked for lost writes | Known, and left |

The judge changed twice, and another reader accepted both changes.

- Among three nodes it excused a wait whenever a node logged one, so the server could excuse itself. Now only a start in the 3 s before the fault does.
- Since 612fe9f it allows a revoked `observe` token to list the nodes while over half of them are dead, or have started since the last write. Revoked admin tokens are tried with an act, and
  a database's with SQL. Neither has an excuse.

Cells had one run, which held. Not covered: rescues that lose data, restores in place, erasure, S3, the change of secret, the audit log, dumps, the upgrade, clocks, the stock clients, and any promise of speed.
The fastest run took about 1,200 writes a second.

## The simulator

On 90d2960, the simulator passed 50,000 fresh seeds, from 5,100,000 on.
Of 46,000 more, from adc3ad1 to 8fc9bbe, two failed: one showed a hang that 8fc9bbe
mends, and 902097 is a false alarm of the simulator's. Of about 26,000 on later commits, up to 38462a6, one failed, and a334eb2 mends it.

On 6666912, one of 50,000 fresh seeds failed, from 8,000,000 on. In 8037620 all three nodes lose power and one stays away. A second, whose replicas were behind, waits for that one and
names `flotilla node confirm`, where the simulator sees no cause to wait. Nothing is lost. [The node was wrong](../bugs/full-log-leaves-no-witness.md), and the seed now passes.

Seed 9300156 failed on bbb2ee4 and later. It was [a false alarm](../bugs/simulator-wants-a-warning-too-soon.md), and now passes.

On cc39e3a, three of 50,000 fresh seeds failed, from 11,000,000 on. One showed [a recovery that stalls](../bugs/repeated-pull-stalls-a-recovery.md). Two were false alarms, over
[hashes](../bugs/simulator-takes-hashes-for-a-copy.md) and [a split write](../bugs/simulator-misses-a-split-write.md). On a32878e one of 50,000 more failed, from 13,000,000 on, and was
[a false alarm](../bugs/simulator-misses-a-last-write.md) too. All four now pass.
