# What "healthy" means, and how it is found out

Status compares the directory with the nodes by checksum, and judges databases one by one only where the two differ.
The command, the console and the alerts all show that one verdict.
A node's disk is promised to a replica by that node, before the replica is moved there.

## The problem

Status added up what live replicas knew. It said "Healthy" when a database had lost all three replicas, since nobody was
left to count it, and when a restarted node had just come up with 34 of 40 replicas still to copy. While leaders moved
it counted 6,086 databases of 6,000. The alerts had rules of their own, on
gauges that a dead node no longer exports, so with every node dead there was only a warning.

## Accounting for every database

| Option | Why not |
|---|---|
| Confirm each group with a quorum check | The only proof that a write would commit, but it wakes every database, and the console asks every second |
| Compare the directory's count with the nodes' | A replica left over from a deleted database makes up for a lost one |
| List the directory and all replicas each time | Costs grow with the fleet even when nothing is wrong. Kept for when something is |
| **A count and a sum of group ids for each shard** | Chosen. The directory's half is cached until the shard's log index moves, so an idle cluster stays asleep |

A sleeping leader does not hear that a follower has found its file damaged, or lost it. So a second checksum compares the
voters that leaders count on with those that say that they are sound.

`GET /v1/status` with 6,000 databases on five nodes that share three cores, as the median of 30 to 100 calls, one run each:

| | Before | Now |
|---|---|---|
| At rest | 11 ms | 18 ms |
| At 600 writes/s | 34 ms | 38 ms |
| The same with one node down | 30 ms | 183 ms |
| At rest with two down, so that every database is judged by itself | 5 ms | 154 ms |

Nodes answer at different moments, so a handover can look like a database without a leader. When few databases are in
trouble they are looked at again after 100 ms, which is most of the last two rows.

**Who is behind.** Only a leader knows. Raft's `Match` is not enough: it is zero after every election, and one short
during every write. A follower is behind if it needs entries that have left memory, or lacks more than one piece and has
acknowledged nothing for a second.

**A wrong guess.** While leaders returned to a restarted node under load, 3 of 100 calls said "unavailable". A leader had
been asked between Raft's stepping down and the engine's noticing, when Raft has forgotten both followers' progress.
With that case left out, 900 of 900 calls said "healthy".

**What does not spoil the verdict.** Copies that are set aside, damage that was repaired, and a lack of room for a repair
that is not needed yet are warnings. Operators wait for exit code 0 between two restarts, and none of these ends by waiting.

## Alerts

Rules on each node's own gauges cannot see what no node holds. So the verdict itself is a metric. If every node exported
it, a scrape would cost the square of the cluster's size; if one did, it would vanish when it is needed. The root's five
nodes do, and the rules take the mildest of their verdicts, because a node that is cut off sees only trouble.

## Room for repair

Five disks of 300 MB with 170 databases of 2 MB, and one node killed: repair filled the others, and 0 of 170 databases took
a write. A destination had only to have more free space than the one database, by figures that every leader was using too.

| Option | Why not |
|---|---|
| Keep a margin, and plan from the reports as before | Each of four leaders may have 64 MiB under way, which no margin on a small disk covers |
| Let each leader plan with a share of the room | A database larger than a share is never repaired, though it fits |
| **The receiver grants a reservation, which lasts a minute unless renewed** | Chosen. One call to each destination in a round that moves something |

Now 170 of 170 take writes, 30 stay short of a replica, and status said beforehand that 58 MiB would not fit. That figure
is not the share less the free space: a replica can go only to the two nodes that lack its database. It is the worst
shortage of any set of nodes, of which a cell has at most 256.

A node that comes back with an empty disk pulls its old replicas without a reservation, since nothing is moved.

## Details that the manual leaves out

These hold for 0.2.0.

### Status

- At risk. All take writes, but a replica is missing, behind, damaged or on a full disk; a node is down or stopping; a link is cut; a zone's loss would stop databases; a migration has failed; a database has gone on without writes that are set aside; or background work keeps failing. 3.
- Status wakes no tenant's database. It shows a missing file within seconds of a start, but other damage only once a read has met it. `flotilla db verify NAME` reads every replica, and exits 3 if it found damage.
- A node that is cut off judges by what it can reach, and says if its counts are estimates.
- Warnings leave the verdict as it is. They tell of copies that were set aside, of damage that was repaired, and of a node whose replicas would not fit on the others.

### Monitoring

- `flotilla_status_level`. The verdict: 0 healthy, 1 at risk, 2 unavailable. Only the nodes that hold the root database export it, five at most. They leave out a healthy verdict that is over 10 s old, and any over 45 s.
- `flotilla_status_findings{kind}`. Its reasons.
- `flotilla_elections_total`. Elections. It should stand still while no database is created and no node fails.
- `flotilla_handovers_total`. Leaderships that moved on purpose.

A node logs to standard error, as text or with `--log-format json`, and ignores SIGHUP and SIGPIPE. It never waits for the reader: beyond 1 MiB of unread lines it drops
them, and counts them in `flotilla_log_lines_dropped_total`. [Audit lines](../../docs/reference/security.md#the-audit-log) are kept longer.
