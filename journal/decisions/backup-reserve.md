# A second holder for what the backup has not saved

While the bucket is away, a change should outlive its leader.

| Option | Why, or why not |
|---|---|
| Hold the Raft log | It is shared and small, and the bucket must never delay a write |
| Followers spool ordinary packs | Every change would be uploaded three times. A leader takes another node's pack of its own term for a clone's, and 0.1.0 would declare a conflict. Changes read from a log also have coarser times than the leader's |
| **Followers keep a reserve, and upload from it only when asked to mend** | No new object or message, so it needs no cluster version. 0.1.0 passes over the files, and leaves them on the disk |

A follower that leads nothing busy has no upload to fail. So it asks the leaders how far they have saved, and copies what one is two rounds late with.
At first it probed the store instead, which says nothing of the leader's own route. A log that needs its room uses the same reserve.

One guess was wrong: that a replica needs no reserve for what it had when the saver first saw it. A database can be created and written between two looks.
Only what a node has at its start is left out now.

## Details that the manual leaves out

These hold for 0.2.0.

### Gaps

On a full disk, or if `--log-limit` holds only a second or two of writes, those that outrun the uploads are refused to avoid a gap. That ends within ten seconds if the bucket hangs, and at once if it fails. After a reboot of all machines it can last for [the 35 s](../../docs/reference/backup.md#states), also if a sixteenth of the disk and the log cannot hold the writes of that time.
