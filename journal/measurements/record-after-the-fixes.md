# The clients' record, after the last fix

At a3dc26c5, [the recorder and its judge](promises-of-0.1.md) ran on 3 to 12 nodes of one crowded machine. The judge reads what clients sent and got, and caught all 21 planted lies.

| Runs | Failed | Faults | Acknowledged writes | Checked reads |
|---|---|---|---|---|
| 16, once each: crashes, cuts, power, disks, clocks, bucket, cells, upgrades | 1 | 385 | 81,839 | 130,777 |
| 8: 25 rescues, zones, removals, calm | 2 | 101 | 29,079 | 47,503 |

Outside rescues, no write was lost or doubled, no refused one applied, and no read stale.

## The failures

| [Promise](promises.md) | What happened | Cause |
|---|---|---|
| D71 | Among three nodes, one was paused as another started. No writes for 40 s, until it resumed | [Known](../bugs/one-dead-machine-of-three-stops-a-restart.md) |
| B19, D10 | Three of five were given up, with all of a database's replicas. Its backup lacked 8 writes of the last 1.6 s. Another such loss cost one, within the half second that the judge forgives | [Known](../bugs/rescue-revives-a-deleted-database.md) |
| D101, D126 and others | Two of four were given up, and clients got 401 | The recorder kept tokens that the rescue said it had revoked. Corrected, and without its clients of names and restores, that seed passed |

The same 16 runs with another seed, at 54202def, which lacks only the last fix, had three failures. One had [gaps on full disks](../bugs/full-disks-and-a-kill-leave-a-gap.md).
One had no writes for 40 s among three nodes, where one was killed 5 s after another's restart, which fits the first row. In a cluster of mixed builds, a fork at a time that its history listed was refused (D137). The last two were not traced.

## Month end

    flotilla bench month-end --secure --backup --scale 0.03 --rate 2000 --transactions 20

Two runs on 6,000 databases, in memory, had kills, pauses and cuts. Both audits passed, with 962,690 acknowledged postings.
The first, which added a wipe and restarts, shared five CPUs, up to half stolen by the host: it fell to 35 writes a second in one phase, and missed every bar.
The second, on ten quieter CPUs, met all four. That the crowding explains it all was not proved.

## Not covered

The judge speaks to durability, order, reads, outcomes, names, tokens, migrations and backup. It allows 40 s for D71's six, and 10 for D136's five. Only eight staged writes were acknowledged.

Not judged: stock clients, proxies, S3, SQL's corners, limits, most of security and the commands, usage, expiry, `node confirm`, several restored disks, quick refusals, bounds on memory and logs, and full size.
