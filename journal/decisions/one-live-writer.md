# An archive has one live writer

**The problem.** Copies of a cluster's disks name the same archive, and have its key. A clone was found out only by something that its original had saved since the copy, and an idle one saves nothing.
So `db erase` at a clone removed the running original's history, the clone's `UPDATE` was saved as the original's, and a recovery exited 0 with those rows. One write at the original was enough to prevent it.

**What no rule can do.** A clone and a cluster that comes back from a power loss have the same disks and find the same bucket. They differ only in whether another cluster is alive.
The second must go on without an operator. So either the original acts, and the newcomer gives it time to, or something other than the bucket shows that the original is gone.

| Option | Requests an hour, idle | Saving resumes after | Why not |
|---|---|---|---|
| A fence: each start writes a higher epoch, and the lower writer stops | 0 | At once | The newcomer wins, and that is the clone. It may erase, and the original stops saving |
| The same with a conditional write | 0 | At once | It only decides between two that start together. Not every store has it, and a directory on NFS may not |
| Every cold start begins a new archive | 0 | All files are uploaded again | Each power loss would end the history that `db restore` reaches |
| Each start writes under its own name, and the original disowns strangers | 60 or more | At once | Until the original looks, a recovery has the clone's rows. An erasure, a sweep and a regrouping need the wait anyway, and every reader needs a filter |
| The newcomer leaves a claim, and the original polls and objects | 180 | 35 s | It misses an original that ran on after the copy and is down now, the clone must write to the archive, and a recovery learns nothing from it |
| An operator confirms each cold start | 0 | An operator | A power loss must need nobody |
| A counter in the root's saved list, each minute | 120 uploads, and their listings | 75 s or more | 43,000 lists a month, in a prefix that is listed whole |
| **A beat in one object, each 20 s, and proofs that spare the wait** | 360 | At once, or 35 s after a reboot of all machines | Chosen |

These figures are computed from the periods. Only the chosen option was built.

**The rule** is at the top of `internal/cluster/restore/writer.go`. Its parts, each by itself:

- *The root commits a beat before it is uploaded.* A copy that is older than the last beat is in conflict at its first look, whether or not the original still runs. So is an original that returns after a clone has replaced it: the beat is a fence too.
- *The watch* catches a copy that is newer than that. It is the only part with a timer. A timer that is too short costs what the old rule cost always, and it compares no two clocks.
- *A peer's word* spares every restart of some nodes the watch.
- *The place*, which is the machine's boot and the directory's device and inode, spares it a restart of all processes. It is a proof, since the directory's lock shows that the last process there has ended. Host names, addresses and machine ids were passed over, because an image copies them.
- *While it watches,* the saver behaves as if the bucket were away. So no write is refused and no history is lost, with no new mechanism.

**What it costs.** One read and one upload each 20 s, for a cluster of any size, and one small commit in the root. A bucket that keeps old versions gets 4,320 a day of about a kilobyte or two.
Five idle nodes with five imported databases made 2,500 requests an hour without it and 2,860 with it, counted once for three minutes. The rest are the savers' looks at the key and the packs, each minute.
After a reboot of all machines, the backup is `behind` for 35 s, revocations answer `OUTCOME_UNKNOWN`, and an erasure is refused. A cluster whose disks were all rolled back by over 20 s is now in conflict even if it was idle.

**What it leaves.** A copy from the last 20 s before its original stopped, lost its root's majority or lost the bucket is taken for that cluster. It is then the one live writer, and the original reports the conflict when it returns.

**Wrong guesses.**

- That a beat which changes, and matches the root, shows the watcher's own cluster at work. The copy may have been taken between the commit and the upload. Such a change now only starts the watch again.
- That the count could rise on every attempt. An original that was cut off from the bucket would then pass the clone that had replaced it, and both would have written.
- That a start should raise the count at once. A restart of one second then put every earlier snapshot in conflict, and a copy could shut out its original just before its saver found the copy to be stale.
  `TestACloneChangesNothingInItsOriginalsArchive` failed for that in one run of two. The first beat now only renews the time.
- That a clone is always behind. One that was made by a rescue of one node's disk is ahead in version, so the watch also counts changes that come from another root.
- That a store which can be read can be written. One that refused uploads kept the original from beating, and its clone was admitted. The last 10 s of a watch now also probe the store.
- That a failed read must begin the watch anew. A store that fails some requests would then seldom let one end. Its time now only does not count.
- That a cluster at version 3 need not look, since nobody beats there. Its original may have been upgraded since the copy.
- That a missing beat reads as missing. Some stores refuse to read what is not there, so a listing decides.

**Tests.** `writer_test.go` in `test/backup`.

## Details that the manual leaves out

These hold for 0.2.0.

### Clones

An archive has one writer, which leaves a sign of life there every 20 s. When all nodes start after a reboot or on other machines, they first watch that for 35 s. Changes wait meanwhile, and leave no gap.
A copy of the disks that finds a later sign than it knows is in `conflict`. One that finds none takes over the archive: that is a copy from the last 20 s of an original which is now stopped, or lacks `_root` or the bucket. An archive has no signs before `cluster upgrade`, so until then keep the bucket's credentials from clones.
