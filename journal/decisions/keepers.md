# Keepers: an old disk never votes

## The problem

Raft assumes that a disk remembers what it has synced. A volume that is restored from a snapshot does not, and looks sound from inside. Commit d1d15c9
let a starting node guess: idle nodes synced three times a second so that snapshots aged, each log recorded who had been in touch, and a start went on
without silent peers if those that answered "would have noticed". Among three real processes, 7 of 12 block-level restores served reads that lacked
acknowledged writes. Four passes of patches had added hearsay about forks, random leaps of terms and precautionary copies, spread over 16 files, and
each pass left [a smaller hole](../bugs/restored-volume-looks-like-a-restart.md).

The cause was one thing: **a promise counted before any other disk had a record of it.** If a client is answered when only A and B know, no later
protocol can tell "A died and B restarted" from "A died and B was restored".

## The rule

A log's *position* counts its synced batches. Each log lists *keepers*, the other disks of its cell. *w* is two if it lists three or more, else one.

1. A vote, a request for votes or an acknowledgement counts once *w* keepers have synced the position behind it. That includes all that the log held at a start.
2. A node speaks only when all but *w*−1 of the keepers on its disk have answered, and none has seen it further on.
3. A new list moves the position, and is in force once *w* of the old list have synced that.
4. An entry that all of three or more voters have synced counts at once.

Rule 2 has since been narrowed [for keepers that start together](keepers-that-start-together.md).

**Why it holds.** Take a snapshot S, with the list L, and suppose that it is restored. Look at the first position after S that counted. Either L was still in force, or
this position is the one that replaced L. In both cases *w* disks of L have it. At most *w*−1 of L may be silent, so one of those answers, and its answer is
an objection. The answer names the new boot's random number, so it was made after the old process had ended, and a keeper listens to a new boot only once that has vouched for
what the keeper remembers, so the evidence cannot be overwritten first. If no position after S counted, then no vote or acknowledgement that S lacks has reached
Raft, except by 4. There, leave the restored voter's acknowledgement out: the others are still a majority, so the run is one that Raft allows. No clock appears in
any of this. Time only chooses lists.

A model with one write, one election, restarts, restores, wipes and changes of list found no loss in up to 3 million states for each of ten settings, and found one
as soon as any of six clauses was weakened, or two disks were restored. The simulator has a planted bug for each clause.

**What checking the proof added.**

- "One restore at a time" means more than it seems. A keeper that is restored forgets what it kept, and nobody notices, since keeping is no promise of its own. So after one
  restore all nodes must have been in touch for a moment before the next. And under 4, two voters that are both restored to before an entry, within the 150 ms or so until their
  positions are kept anyway, lose it. Both are several restores together. A disk that no longer runs cannot renew the evidence, so [its successor does](../bugs/retired-snapshot-returns.md).
- A snapshot with an empty list has nobody to ask. So the batch that gives a node its first replica also lists that replica's other members (`Enlist`). A list whose disks were all named as lost is filled with them again at a start. What is left is the cluster of one.
- A keeper remembered 8 disks of each node, besides those that shared a group with it. After more empty ones it had no objection left, and a restore lost a write. It now remembers 64,
  at about 25 bytes each in every batch, and once those are used it does not answer the start of a disk that it knows nothing of.
- The first design dropped disks that an operator names as lost, and took *w* from what was left. Three keepers less one then needed one, while a snapshot still let one be
  silent. Now a promise needs *w* or all that are left.
- At first `node confirm` also shortened a list of which too few were present. Real processes lost 27 acknowledged writes to that: two of five were confirmed and took writes, one then failed, the other
  was restored, and the three that returned knew nothing. In another run the restored disk passed with those three, which then failed its mark and retired. Every snapshot counts on *w* of its list, so a
  confirmation now only skips a start's check. A list goes below *w* only when disks are named as lost, which retires them if they return.
- A disk that retires as old goes on answering and keeping through its successor. The record was a file, so a third log on that directory would have answered for what only
  the second had kept. It is now moved into the first log that follows, and deleted.

## The options

| | Gains | Costs | |
|---|---|---|---|
| Guess from timing, as before | Three nodes survive a restart beside a death unaided | 119 wrong answers in 800 random restores of a prototype's simulator; 3 syncs a second when idle | Removed |
| Every start waits for every peer | No cost on writes | Any dead machine needs an operator at the next restart, and a promise that no peer has synced is still lost | `--strict-start`, now on top of the rule |
| Announce a position before its sync | No second sync | An honest power loss looks like a restore | Not built |
| Keepers without the shortcut | One path | In the prototype, p50 of 10 ms against 5.7 at 2,500 writes/s, and 11 against 4.0 for one client | Not kept |
| Keepers with it | No wrong answer in those 800 | Below | Built |

A vote waits at its sender. An acknowledgement waits at the leader, which needs it for the shortcut, as four numbers in a queue for each peer; a round looks only at the heads.
Keepers sync a position with their next write, or after one or two ticks. They are asked for a sync of its own only while some leader cannot take the shortcut.

## What it costs

Five nodes on one CPU each, 500 small databases, syncs padded to 2 ms, 10,000 writes/s from `flotilla bench month-end`, in turn with the other build. Other work kept the machine's
load above 50, so the runs differ more among themselves than the builds do. Each cell has three runs, in order. Every audit passed.

| | d1d15c9 | With keepers, and the day's other changes |
|---|---|---|
| Steady, p50 in ms | 17.0, 7.7, 9.7 | 9.3, 11.6, 12.8 |
| Steady, p99 | 46, 23, 28 | 35, 30, 46 |
| Steady, CPU µs a write | 326, 337, 318 | 382, 369, 323 |
| A node killed for 10 s, p50 of the phase | 9.4, 8.8, 18.4 | 11.1, 11.6, 14.6 |
| A node paused for 10 s, p50 of the phase | 9.7, 8.4, 20.1 | 11.3, 11.3, 24.4 |
| One client, p50 | 4.2, 4.2, 4.0 | 5.0, 5.2, 5.0 |

| This rule alone | The commit before | With it |
|---|---|---|
| Steady, p50 | 14.5, 9.0, 10.9 | 11.1, 13.4, 10.6 |
| Steady, CPU µs a write | 300, 332, 322 | 342, 313, 305 |

So a write takes 1 to 3 ms longer, and the rule's CPU is within the noise. Month end on reference nodes was not run for this entry.

In availability: among three nodes, a restart within 10 s of another machine's loss waits for `node confirm`. A pair that is left when three of five, or two of four, fail
stops until one has returned and passed its own start, or is named as lost, unless it had been one of three for some seconds. A cell that is down to three can have one of two things, never both: a pair that may commit, or a start
with one keeper silent. With both, the disks of an honest restart are those of a restore that loses writes.

In space: with a voter away, each batch takes the others a second block of log. In the simulator's logs of 256 KiB that turned them over twice as fast, which a few scenarios noticed.

## Lists

Any list is safe, so these were chosen by what stalled.

| Choice | What went wrong without it |
|---|---|
| Drop a keeper at once | With one of four dead for good, the next failure would stop the rest |
| First have all that stay echo a request | Two of five lost power, and a third restarted 0.1 s later. Only its death was known yet, so a node dropped the one keeper that came back |
| Down to two only after 10 s, among five | A list of two lets none be silent. It was 1 s at first, so that a pair could outlast three failures in quick succession. Then one dead machine needed an operator if two others had lost power 2 s before the rest, or had been cut off for 5 s |
| Down to one only after 10 s | Its next pause stops the node |
| A new node waits for three before its first list | It listed the first peer that it heard, which then died |
| A new disk is not listed while most of its node's replicas are on another | The real volume may be mounted over it |
| A full disk stays listed, and is asked last | It answers a start as well as any, but its last blocks are for its own elections |
| A keeper that keeps nothing for 5 s counts as away | One in a crash loop looked present, and the wait was never shown |

A node without enough keepers says so in its frames, and counts as unfit to lead. Otherwise a leader that reaches one follower, and nobody else, would hold a group that it cannot commit in.

The prototype stalled in 13 of 300 seeds. The same stall shows here in about one seed of ten: a destroyed disk was on a list that had no keeper to spare. That is the wait described
above. The simulated operator ends it only if every awaited disk is destroyed, retires a disk that may be old instead of confirming it, names destroyed keepers of a running node as lost, and does nothing if the node had three keepers
and waits for one. Of the prototype's four failing tests:

- An unfinished unit found no leader because of the second row above.
- Logs that all fill: the leader synced its followers' positions on ticks and they did not sync its, so its log filled first, and it handed over. A position now waits a tick for a write to take it along.
- A confirmation just after a start: the prototype dropped the skipped keeper at once, which left a list of one. A confirmation now changes no list.
- A full disk and a dead machine: the full node had won the election, and the test asked only the other. A replica on a full disk now campaigns last.

## Marks

`node confirm` can be wrong. The old design then hunted for the fork, group by group, and [missed some](../bugs/some-forks-go-unnoticed.md). Now the confirmed disk declares a mark: the position
that it started from. Marks and the list travel in every frame, and are stored with the position. A node shows the marks that it holds to any disk before it listens to it, by the nonce that a new
boot must echo anyway. A disk fails a mark if it has seen the confirmed one beyond that position, but never the mark. It then retires, and only an operator purges its copies.

- Marking the silent disks by name, as first planned, needs each to remember which marks it has passed. Storing the mark with the position needs nothing.
- To confirm one restored node while all others are down would have retired all of them. So a mark outranks an objection only once another disk has kept it.
- A mark that one node had heard of, and that never counted, retired three nodes once its disk had been restored to before it. So a mark binds only after the keepers have it, and nothing
  that follows counts until they have that news too.
- The failing disk sets aside all its replicas, not only those that forked. If most of a cell fails a mark, databases need a rescue. Nothing is destroyed.
- At first those copies were purged as soon as their groups had replaced them. A test found that.

The comparison of committed entries in `fork.go` stays, for restores beyond the budget. Without leaps it missed two histories that happened to use the same terms, so [those are back](../bugs/replicas-differ-unnoticed-after-two-restores.md).

## Fencing

A read waits for an echo from *w* keepers, which costs no sync, and shares its frames with the quorum check. So a disk answers nothing and shortens no list without *w* of its keepers, or all three
voters. Once all but *w*−1 of its newest list have durably refused it, it is fenced. A newer list that none of them has seen cannot be in force. A refusal is only as durable as its disk: one that is
restored, and then reaches only the lost nodes, keeps for them again.

## Stored data

A log of d1d15c9 has no list. It waits once for one disk of every node that it shares a group with, since any of those may alone know, and then writes them down. It also gets a record of a new
kind, which the old build refuses before it changes anything. Renaming the segments would have done the same, but not in one step.

## Details that the manual leaves out

These hold for 0.2.0.

### When an operator is needed

| Cell | Needs no operator | Waits |
|---|---|---|
| Five or more | One dead machine or lost disk, with one restart at a time. Any restarts, once the rest have gone on without it | Nodes that start together just as another dies, as after a power loss that one machine does not survive. A node that starts while two others are away, unless it had gone on without them. Two nodes that are left within 10 s of being four, even if they are a database's majority |
| Four | The same | Nodes that start together just as another dies. A node that restarts just as a second machine or disk is lost. The other two, if two fail at once |
| Three | One dead machine, with restarts from 10 s after its death | A node that restarts just as another machine or disk is lost |

- Three nodes must wait because, if A and B alone took a write, "A died and B restarted" looks the same as "A died and B was restored".
  Nodes that start together must, since two of them may be restored. Two of five must, or either could be restored unnoticed while the other is dead.
- Three nodes that have been alone for 10 s count as a cell of three. But two that are left of five [take no token](../../docs/reference/security.md#a-node-that-is-out-of-touch) unless they reach the root.
- If two nodes have been alone for 10 s and one is lost, the other waits, even if a third returns.

### Confirming a node

A running node waits too if too few of its keepers are left. Start the nodes that it names. If only one of three can return, that one waits in its turn: confirm it, unless it was restored.
`node confirm` ends a running node's wait only if those nodes run on new disks, and every database has a majority without the old ones, which it gives up.
