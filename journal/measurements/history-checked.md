# The keeping of history, checked by someone who wrote none of it

The verdicts are model-labelled. The runs had three secure nodes with disks of 512 MiB, on three shared CPUs, and clients that rewrote 300 KB up to ten times a second.
A full disk had three quarters of its reserve free. Each figure is of one run.

## What broke

| Case | Before | Cause | After |
|---|---|---|---|
| The bucket returns to full disks after 12 s | All writes stopped for 10.5 s; at 8c37632c none did | The leader waits 15 s for a predecessor's packs to fill a hole, and the logs waited with it. A busy database hid this, since its next base jumps the hole | None of 754 failed |
| A leader of version 3, two full followers of this build, and a bucket that fails | Writes stopped for 5.7, 5.1, 1.9 and 8.5 s in 25 s | That leader ignores `Urgent` | None stopped. Until `cluster upgrade`, full disks can get gaps as before |
| A power loss of all nodes under 4 MB/s, on disks with room | A gap, beside a working bucket | After 10 s of the archive's watch the spool passed for a backlog, and the logs were let go. The node's own packs also pushed out its reserve | No gap, but writes were refused for 26 s, until the watch had ended |
| A dry run beside a leader of version 3, while uploads fail | "no writes", of one | Its `commits` was passed on as a full count | It is `uncounted` |
| A copy into the reserve beside a large mend (by reading) | It would wait for as long as the store hung | They share one turn | It waits a second, and then asks the leaders |
| A question that no leader answered (by reading) | The next one, however much later, would count as timed out | Its time was never cleared | It is cleared |

The third is a trade: a reboot may cost time, and no history. It takes writes that fill the log and a sixteenth of the disk within 35 s.

The first guess for the first case was to let go after any two failed mends. That also let go when a log merely could not be read, which an existing test caught, so it now takes an outage too.

`saver/letgo_test.go` has a test for each but the dry run, and each failed without its fix. The dry run's is in `cluster/restore`.

## What held

- A bucket that fails, hangs or refuses uploads for 12 s and again for 2 s. The hang stopped writes once, for 2.2 s.
- A bucket that takes 1.5 s for each upload and download, with a stop and start of one node, and with none, one or three disks full: no gap. With three, writes waited up to 5.9 s. With one, that node's stop exited 75.
- A stop and start of each full node in turn: no gap and no wait. With a hung bucket the stops took up to 7.3 s.
- A drain of 112 replicas under load, and then a kill: no gap, also with the bucket away. It took 5.5 s against 8.0 at 8c37632c, and with the bucket away 6.1 against 2.3, beside other runs.
- Deleting each database just as its replica leaves: nothing stayed behind.
- The first and last listed states of a history could be fetched, by time and by bookmark.
- A dry run across an undelete and a rescue of unsaved writes counted 145 batches for 140 writes.
- Usage named a killed node as silent, and was incomplete from its return on, at every node. So it was after a rescue and a recovery.
- A leader on a full disk peaked at 280 MB, and its followers at 135.
- The tests of full disks, dry runs and ranges passed eight times of eight, with two dozen clusters on three CPUs. A hung bucket stopped writes for 5.6 s at most, where the test allows 9. The stall of 59 s did not show.

## What stays

- A dry run counts batches. An exact count needs a number in every entry, since a mend reads a follower's log, which knows nothing of calls. Every text says "batches", and `commits` is kept for programs that read it.
- A migration that a node of version 3 committed may share its entry with writes that had waited. A dry run leaves that batch out.
- A bucket that stays ten seconds behind until the spool is full gets a gap, and holds no write.

## The tests that were changed

| Change | Verdict |
|---|---|
| `TestAFullDiskIsLeftToTheTenants` expects `ok` | Stricter. It still requires an empty spool, the lag and every state, and now the regrouping too |
| A killed saver loses its buffer, in both models | As strict. A last pack from memory would otherwise have survived the kill |
| The simulator's spool respects full disks, and former nodes may mend | Stricter, and the second is on in one new scene only |
| The gap on full disks is no longer an expected failure | Stricter |
| `TestADryRunCountsEveryTransaction` is replaced | Weaker by design: it was an expected failure, and its successor requires only the batches and the words. That limit stays |
| The unit test of a rescued life is replaced | Stricter: exact counts, or `uncounted` |
| The test of an undelete reads `batches` | As strict, and another requires `commits` to equal it |
| The test of lost usage drops its expected failure | As strict: that could not fail, and the check of `incomplete` stays |
