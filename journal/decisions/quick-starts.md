# A start reads outlines, not the log

**The problem.** A killed node was ready after 7.3 s. It read the whole log at the disk's limit, and then every spare segment, to tell the log's end from a hole.
After one power loss that was 620 MB for a log of 256. A log that is kept for an absent peer would take half a minute.

| Option | |
|---|---|
| A shorter log | An earlier experiment got 3 s with 500 MiB. But replicas miss the log sooner, and [the disk writes more](restarts-under-load.md#the-logs-span) |
| Write the index in memory out now and then | A million entries to walk on the engine's loop, and a second way to build a log that must agree with replay. Not built |
| **Keep each segment's records without the entries' data** | The same replay reads them, so a test can demand the very same log with and without |

The files are a cache in `tmp/outlines`. Earlier builds refuse a strange name in `log/`, but empty `tmp/`, so going back is safe and leaves none out of date.
One is believed only if its segments have their size and its last header is on the disk.

On reference nodes at half size, with 720 to 800 MB of log, a killed node is now ready after 0.89 and 0.77 s. After a power loss, a process listens 0.7 to 0.9 s after it starts, against 5.2.
The time still grows with the log, by its outlines. A log of 4 GiB, and what the copying costs a write, were not measured.

**What it gives up.** Rot in an old entry is found by the replay that follows the start, as it would be in a running node, and no longer before the node votes. A log that is limited to 128 MiB is still read whole.

**A wrong turn.** The search for a later header first looked only at the start of each further segment, always. One batch can be longer than that, so a flipped bit could have passed
for a torn write, and a sound log for a damaged one. The search is now brief only where there is no header at all, and the newest outline has been replayed.

**That was still wrong.** The newest outline on the disk need not be the log's last: it is saved a moment later, and not at all on a full disk. If the header of a batch
rotted that reached over 256 KiB into the next segment, no header was in sight, and the log opened without that batch and all after it (`TestRottenHeaderOfALongBatchIsNotTheEnd`).
Only the file `standing` and the keepers stood between that and a loss. Now a segment is left early only on evidence that the log never got there: a header from before
the file was recycled. Segments that were never written are read whole, which costs the disk nothing.
