# The archive says how far it is whole

**The problem.** A listing cannot tell an idle database from one whose last writes were never saved, or were lost since. Each earlier round added a trace for one kind of loss: markers, witnesses, 16 indexes in the beat. Testers then found six more ways to exit 0 without an acknowledged write.

**Two questions, two objects.** Only the cluster as a whole knows *up to when* everything is saved: that is its status. Only a leader knows *where* each history ends.

| Option | Why not |
|---|---|
| Every database's last index in the beat | 180 KB every 20 s for 6,000 firms and 1.8 MB for 60,000, also when idle, and a node that watches reads it every second |
| A checksum of the indexes for each range | The archive is always ahead of the record, so sums cannot be compared |
| A record of each regrouping | It shows the loss of a regrouped log, and of no base, mend, document or list |
| Each node says up to when its own databases are saved | Nobody speaks for a database without a leader, and idle nodes would each upload every 20 s |
| **A coverage from the status, and each node's heads** | Chosen |

The figures are computed, and only the chosen option was built. `internal/backup/coverage.go` has the rule.

- *The coverage* has one time, and the ranges of hashes that are later than 15 s, each with its own. A database without a leader keeps the time that it had. Beyond 4,096 ranges all take the earliest.
- *A status saves it too.* Otherwise a time was refused for up to 20 s after `backup status` had vouched for it, and for good if the cluster was then lost. `backup stop` asks for the status, and so leaves an exact last record.
- *The heads* go up only when they have changed. The coverage names the nodes that have some, so their own loss shows. An idle node reads its own back every ten minutes, or their loss would have lasted.

**The time of the loss** is still the operator's to give. Without it a recovery could be refused, or take the present for that time, or do its work and exit 3. The first blocks someone in a disaster over a flag. The second passes a bucket that was rolled back by under a minute just before a quick recovery. The third was chosen, and a repeat with the flag costs little.

**What it costs.** An idle cluster makes 360 more requests an hour, on top of [about 1,600](bucket-requests.md). A busy node makes 360 more. Every 20 s each node walks its databases once more, as it does for each pack. These are computed from the periods.

**Wrong guesses.**

- That the last pack's stamp could be compared with the coverage's time. With one clock ten minutes fast and another slow, `TestWholeLivesUnderWrongClocks` called a sound archive short. The two are now compared by the store's times.
- That the store's clock could always cap what a fast node claims. A tester's store was two minutes slow, and a sound archive was called short. The coverage is now dated by the median of the nodes' clocks, and the store's counts only if that lies in the future, or after the loss.
- That writing the coverage was harmless. It began an archive anew that had just been deleted, so that `--from` found two. The key is now read first.
- That what the nodes have saved stays saved. After a rollback of the bucket, the next coverage vouched for what the nodes had not yet missed. The writer now reads the last coverage first. If that is older than one which any node has saved, all look for their chains again, and nothing is covered until they have.
- That a node could just save the heads that it sees. After a restart it saw a history that had lost its end, and wrote the trace of that over. Heads now never fall, and outlast a change of leader by an hour.
- That the 16 indexes in the beat could go at once. A cluster at version 4 saves no heads, and was left with neither.
- That any later archive of the same cluster makes a recovery short. One that was begun in conflict may be a clone's.

**What it leaves.** The loss of objects from the last 10 s, with all their markers, passes like the last seconds themselves.

**What a tester tried,** on a real S3 server. Each object, folder and half second of an archive was deleted in turn, and each object had a bit flipped: some 700 recoveries. One exited 0 and was not whole, when a deletion's end, marker and mark were all lost. A database that the last list lacks is now named. 56 recoveries under kills, pauses and outages had every write up to their time.

**Suspected from the code, and not shown.**

- An original that returns only after a reboot is not admitted, and so does not mark the archive that its clone has taken over. It looks just like a stale copy.
- A successor whose backup began while the old cluster still ran, as in a planned move, passes for a rehearsal. A later recovery of the old archive ignores its restrictions.
- A hold that is released while backup is off comes back from its postscript.
- A copy of a bucket that takes over a minute changes the store's times, so `--lost-at unknown` may call it short.
- A restore does not carry the `AUTOINCREMENT` counter of a table that was renamed since.
- A listing that breaks off ends an export, and a full bucket cannot be freed by expiry, which begins with an upload.
- An export or fork has the free pages that its feed has left: 508 MiB for one row beside a full feed.
- A cluster of one node that restarts within seconds of its bucket's rollback has forgotten its last coverage. It looks at all its chains anyway.
