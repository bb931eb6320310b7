# The promises of 0.1, checked from outside

**The problem.** The last fixes touched usage, cancels, old disks and backup. Someone who wrote none of the server listed what is promised, extended
[the recorder and its judge](promises-checked-again.md), and ran them before and after those fixes. Each node is a process with its own network and ext4 image,
which is restored block by block. The judge reads only what clients sent and got, and catches each of 21 planted lies.

| Commit | Runs | Failed | Faults | Acknowledged writes | Checked reads |
|---|---|---|---|---|---|
| 2f0d0a3, the earlier set | 22 | 3 | 263 | 65,199 | 81,218 |
| 2f0d0a3, 87af1ec and 8313de8, aimed at the new code | 24 | 7 | 878 | 134,885 | 144,163 |
| 672f4e5, a part of the set | 8 | 0 | 125 | 17,595 | 22,195 |
| **0e89cfe, the whole set, once** | 31 | 0 | 433 | 90,593 | 112,242 |

No run showed a lost or doubled write, or a stale read of a live database. One fork was stale, and is [unexplained](#what-it-found). Most runs have only 40 s of faults,
and the count of faults takes in the start of each scene.

## The promises

B and D are those of [the fixed list](promises.md). The counts are of 0e89cfe.

| Promise | Tried on | Result |
|---|---|---|
| Acknowledged writes last, in one order, on identical replicas (B2 to B6, B16, B19, D5, D6) | Kills, pauses, cuts, power losses, and full disks; 165 stops with exit 0 | Held |
| Reads, exports and transactions are linearizable (B7, D10 to D15, D63) | Every run | Held |
| A call has one outcome, with or without a key (B9, B10, D23, D27 to D29, D31 to D33) | 43,325 writes without a key, of which 281 waited through a fault | Held |
| An empty or old disk does not vote (B17, B18, D38) | 12 restores, and 57 before | Held |
| Nor does it beside a stand-in, and the volume's return costs no majority | 7 of those, and about 50 before | Held |
| Nothing is set aside unless a disk was lost | Runs that lose no disk and change no nodes | Held |
| A rescue takes the furthest copy, and can be interrupted and repeated (D49) | 3 losses of two disks of five, and 12 before | Held |
| Names, migrations, joins and drains (D61, D69, D87) | Under those faults | Held |
| A moved database serves and arrives | 187 moves between cells | Held |
| A revoked token opens nothing (D101, D103) | Every run, and nodes that missed the revocation | Held |
| A staged write leaves all or nothing | 8 faults while staging | Held |
| A large cursor is whole, or ends in an error | 13 whole, 2 cut | Held |
| After a suspension nothing commits | 575 | Held |
| After a cancel's 200 nothing commits, **nor a repeat under its key at any node** | 235 cancels, 86 repeated | Held |
| Usage counts each call once, **with its rows, through changes of leader, moves and drains** | 630 bills | Held |
| A fork is the state at its time or bookmark | 236, and 1,127 before | Held here; **broken once before** |
| Beside a sound bucket no history has a gap, and the bucket alone has every write | 4 runs, 40 exports | Held |
| Month end's writes are right through faults | See below | Held |
| No bad ten seconds through one failure | See below | **Missed** for a kill |

**Month end** ran once, with the product's own benchmark and audit: 15,000 writes a second on 6,000 databases of a tenth of the size, in memory, with TLS and backup.
Five nodes had one CPU each, while the test suite shared the machine. All 2,508,604 acknowledged postings were there once, and none of 56,756 refused ones.

| Phase | Result |
|---|---|
| Steady, 30 s | p50 10 ms, p99 75 ms |
| A kill | Writes again after 330 ms. The worst ten seconds had a p99 of 217 ms, against a bar of 150 |
| A pause | Writes again after 712 ms. 143 ms from 2 s on, which meets its bar |
| All killed | A write after 1.6 s, and one in every busy database after 5.8 s |

**Not checked:** the rest of the fixed list, such as limits, SQL's corners and cells that split; the bars at full size, a million databases and many machines; zones; S3, and a bucket that fails;
a rescue with `--lost`; restores in place; `VACUUM` of 2 GiB; the Go driver under faults; other stock clients; the minute that bounds a crash's loss of usage.
That three voters are proof against a removed replica was tried only by joins and moves beside wipes and power losses, with no scene of its own.

## What it found

| Find | How often | Now |
|---|---|---|
| After a leader's death, usage had its calls in flight without their rows | 7 runs | Mended in 8313de8, and in none of 47 runs since |
| Usage lacked a large cursor's rows beyond 28 MiB: 14,321 for 20,000 | Always | Mended in 7d5de22 |
| A suspension answered a transaction with `SQLITE_INTERRUPT`, not `NOT_APPLIED` | Once | Mended in a042879. Too rare for these runs to confirm |
| `db create` printed one node's address in spite of `--public-url`. The HTTP answer was right | Always | Mended in ac3fab6, and not tried again |
| A fork at a time lacked a write that had been acknowledged 11 ms before that time | 1 of 1,363 forks, at 87af1ec | **Cause not found.** Three nodes had just restarted, on crowded CPUs. The manual allowed "a few milliseconds" around a change of leader, and the judge 10. Use a bookmark where that matters |
| With no fault, Go on `ws://` has sound writes refused | Below | [A known price](../decisions/hrana-1.md), and in the manual |

| A Go program on `ws://` | Refused |
|---|---|
| One goroutine, a default pool, or arguments that differ | 0 of 820 |
| Equal writes from a pool with ten idle connections | 5 of 320 |
| Equal writes from two pools, each about twice a second | 6 of 40 |
| A job that repeats one write and exits without `Close` | Every run but the first |

**The checker's own mistakes.** Two runs of the new rescue scene failed because a stream from before the rescue got `BAD_REQUEST`; one of them failed on usage too. The manual says that open streams end,
so the judge now allows that answer, only for an operation that spans that scene's rescue. And the script called the last round a success in spite of the kill's missed bar, since the benchmark exited 0.

## As a new user

On three nodes, at 2f0d0a3 and 87af1ec:

- **A dump** with FTS5, a trigger and a generated column imported, also with a BOM and CRLF, and as UTF-16. Python's dump of an infinite value is not valid SQL, and was refused with its line.
- **A runaway** was found, cancelled and suspended with the manual's commands.
- **The secret** was changed under load. 964 of 965 writes succeeded. The other, from a client that ignored `/readyz`, had its connection reset and was not applied.
- **All nodes were destroyed**, and the bucket and the new secret gave back all 964, under the same token.
- **The URL** that a creation returned under `--public-url` worked after its node was killed.
- **The release's binary** is static, and opened what d1d15c9 and f3ade9e had written, after a kill of all nodes under load. Suspension and a cursor of 40 MB worked before `cluster upgrade`.
