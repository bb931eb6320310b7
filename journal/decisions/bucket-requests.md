# What the backup asks of the bucket, and of a busy node

## Requests

**Problem.** A scrape of `/metrics` had every node read the key and look for eight chains, each with a new view of all nodes' packs. Requests are charged for, so watching cost more than saving.

Five nodes on versitygw, 300 databases that were each written once, and every node scraped every 15 s. The store's access log was counted each minute, in one run of each build.

| | Requests an hour |
|---|---|
| 8c37632c, from its third minute | 44,100 |
| Watchers take the last look's result, and a look's plans share its view: the second and third minutes | 6,900 |
| And a node at rest looks every ten minutes: minutes 4 to 13 | 1,560 |

A look is three listings for each node that has packs, three to find those nodes, and a few more. Each of five nodes does that, so no bar of 2,000 an hour is met by looks that come each minute.

| Option | Outcome |
|---|---|
| List without a delimiter: three listings a look | By count, 2,800 an hour. And a node would page through the packs of all cells |
| Each node lists only its own packs | About the same, since plans need the others' too |
| **Look seldom while nothing is saved** | Built. The minute's look was there to show a rollback. The beat is read every 20 s in any case, and a rollback takes it back, so its reader now has all nodes look |

The price: a single object that an idle cluster's bucket loses is noticed within ten minutes, not one. `backup status` still looks at once.
Looking for every database's chain hourly was a request an hour for each database, which would be $3,600 a month for a million. A node now takes one a minute, unless that would need over a week for all.

## A busy store

minio-go tries three times within a second. More attempts there would also hold up the saver's uploads, whose quick failure is what lets a full log go on. So only reads wait, for up to 30 s, and only after 503 or 429.
A download that breaks off begins the restore again, up to three times. Resuming at the offset would be cheaper, but the beat is overwritten, and a mixture of two would read as damage.

## Credentials

minio-go's chain ends by asking the instance's metadata address, and then goes on unsigned without a word. Ours uses the library's providers in Amazon's order, but each only where the environment or a profile names it.
All were tried against stand-ins on loopback. SSO, Amazon itself and the choice of its host were not tried.

An upload asks for the bucket's own encryption only if the URL has `sse`. A bucket's policy can demand that header, and a store without the feature may refuse it, so no default suits both.

## Regrouping beside month end

At dde3e70a, five secure reference nodes at full size took 22,500 writes a second for ten minutes, with a p50 of 25 ms and a p99 of 143, and passed their audit. The other half of that Xeon machine was busy.
By `perf`, backup took about 7 of a write's 197 µs, and keys that expire about 2. Thirty seconds at 30,000 then had a p99 of 387.

In those ten minutes, 47 of the 58 seconds with a p99 above 170 ms lay between seconds 318 and 433. There some nodes read 30 to 50 MiB a second, where they otherwise read 10.
A regrouping went at the disk's pace, twenty times as fast as packs came, and decrypted and decompressed each byte twice. It now authenticates without decompressing, and goes four times as fast as packs come, within 90 s.
On three reference nodes with a quarter of the data and 5 GiB disks, so that packs are regrouped sooner, 13,500 writes a second for 220 s had a p99 of 57 ms before and 39 after. That is one run each, on a shared machine, and the old build's spikes were mild at that size.

## Details that the manual leaves out

These hold for 0.2.0.

### The lag

The *lag* is the age of the oldest acknowledged write that may not be saved. Until a new leader has read the bucket, it can be as much as the archive's age.

### Checks

| The nodes | How often |
|---|---|
| Read the key, which shows a bucket that is away | Each minute |
| Look for the newest objects | Each minute, or every ten while they save nothing. A rollback takes the sign of life back too, and has them look at once |
| Look for all other objects | Those of one database a minute on each node: all within an hour at best, and a week at worst |
| *Verify:* read each database's latest state back. Damage to an older state shows only when that is restored | Always, at 64 KiB/s, which takes a week for 40 GB |
| *Drill:* restore each database into a temporary file, and have SQLite check it | Every four weeks |

### Cost

By our count, not by measurement, each hour of month end adds about $0.10 for requests, and $0.60 for keeping its changes for 30 days.
