# Backup: one upload a node, and the bucket's listing as the only index

Each node uploads, every five seconds, one pack of the changes that it has applied as a leader. Hourly it regroups them into a log for each database.
A leader finds its database's chain by listing the bucket, and mends whatever that lacks in one way: from its Raft log, or else with a new base.

**The problem.** Replicas faithfully repeat a wrong `DELETE`. The only way back was the last export: eight commands, a day's writes lost, and new tokens.
A lost site took everything. An upload for each database, as tools for a single SQLite file make, would be 80 requests a second from 400 busy firms, and
1,200 from all 6,000.

## Choices

| Question | Chosen | Instead of, and why |
|---|---|---|
| Who knows what is saved | The names of the objects | A coordinator with indexes. It would be one more thing to rescue, and cells have none. Listings are slower, so a leader lists once when it takes over, and then counts its own uploads |
| What a pack holds | Whole changes, each joined to the change before it (package `commit`) | Raft's entries verbatim, joined by index, as first designed. An election adds an entry, so each rolling restart would have uploaded something for each of 6,000 idle databases, and an empty entry that was missed would have been a gap |
| What if the buffer, the spool or the process fails | Nothing is promised: the leader sees that the chain has not reached its state, and mends | A durable spool. It would need syncs beside the log's, and a dead node's spool is out of reach anyway. So a start only sends what it finds there and can authenticate |
| Settings | A small object of their own | A field of the base. A revocation must be saved in seconds, and must not cost 200 MB |
| Names, migrations, holds | The root and each shard are saved like tenants, by their leaders, when their file changes | A steward that writes a list daily. This way they have a lag, are read back and are accounted for by the same code, nothing polls the directory, and a split needs no special case |
| Whether a deletion waits for the bucket | For a few seconds. [Since then](lives-of-a-name.md) its replicas are kept until they are saved | Waiting without a limit |
| Several archives at one URL | Refuse, and list them | Take the newest. That would be a rehearsal's, or a recovery's that was cut short |
| Whether a recovery starts a backup | No | A new archive at once, as first designed. A rehearsal would then write into the real bucket, and would need credentials that may |
| S3's credentials | The environment, or static keys in the shared file | minio-go's chain. Its reader of that file also runs programs and signs in over the network, and its roles ask a metadata address. For the same reason there is no default endpoint. [Later](bucket-requests.md) these were let in, where the operator names them |
| A first step of hourly bases alone | Skipped | It needed its own interval, its own meaning of "behind", and left nearly every time in a gap. With mending, bases are only what a chain starts from |
| What a sweep trusts | The node's clock and the store's must both say that a base has expired, and the base that becomes the oldest is read first | One clock. A node that jumps a month ahead would delete all history |
| How an erasure reaches packs | A mark, which makes their nodes regroup at once and leave the database out | A key for each database. Losing one small object would then lose a tenant |
| Where a drill's result is kept | As an object beside the bases | The leader's memory. Every restart would drill everything again, or forget a failure |

[A restore in place](restore-in-place.md) has its own entry. The rescue count was dropped from names and bookmarks, since a rescue now makes a new group. A time finds the group that had the name then.

A fork of a state that lacks a migration is refused unless `--migrate` or a hold says what to do, because the migration may be the very mistake.

## Never looking healthy when it is not

- The lag is worked out when somebody asks, from the last time at which the chain was seen to reach the database's state. A stuck uploader ages by itself.
- The databases that the nodes answer for are compared with the directory by checksum, and one by one if that differs. One that nobody leads makes the state `unknown`.
- A status has the key read again if that is two seconds old. Otherwise an emptied bucket would have looked well for a minute, and for ever on an idle cluster with a cached key.
- A listing cannot show a flipped bit, so chains are also read back, at 64 KiB/s a node: downloads may be charged for. `backup verify` is the same at full speed.
- A loss is noted in the bucket, so that neither a restart nor a restore overlooks it. A mended pack is the exception: only the process remembers that.
- A restore that cannot reach the newest object fails, and names the last point that it can give. Packs are numbered, so a hole among them puts every history that ends before it in doubt.

What cannot be seen from the bucket alone: the loss of a node's very last pack, or of a database's last log, while no leader runs. A restore then gives an earlier
state, and says which. A second record of each head would close that, at one more upload a node.

## Measured

The first runs were on three CPUs of a machine that others were using, with versitygw on loopback and `flotilla bench month-end --scale 0.05`.

One node on one CPU, 80 busy databases, 3,000 postings a second, which is a node's share of the leaders' work at month end. Runs of 15 s, in turn:

| | Off | On | Off | On | Off | On |
|---|---|---|---|---|---|---|
| CPU a write, µs | 183 | 192 | 177 | 177 | 191 | 204 |
| p99, ms | 9.5 | 17.8 | 11.0 | 12.7 | 22.3 | 15.9 |

The aim was 6 µs, and p99 within 10%. These runs neither show nor rule that out. Copying a change into the buffer, which is all that the engine's loop does, takes 0.27 µs (`BenchmarkBuffer`).

Three nodes on two CPUs, 1,200 databases of which 240 were busy, 4,000 postings a second, runs of 30 s. The S3 server shared the generator's CPU, and the status was polled only while backup was on:

| | On | Off | On | Off | On |
|---|---|---|---|---|---|
| CPU a write, µs | 427 | 429 | 429 | 430 | 424 |
| p99, ms | 46 | 35 | 66 | 45 | 77 |

So p99 was worse in each. Whether that is the burst of sealing a pack, or the server's share of the generator's CPU and of the disk, is not known. Packs took 487 bytes a posting, and the lag was at most 5.4 s in 35 samples.
The first save of those databases, 274 to 377 MiB, took 7 to 9 s, and their recovery 16 s. A fork of 196 MiB took 4.6 s, and its export 1.5 s.

With 600 databases at 3,000/s and a log of only 128 MiB, a kill, a pause, a rolling restart and a kill of all nodes left no gap: 859 mends, and no base beyond the first 600.
A cluster recovered from that bucket passed the audit of its balances.

### The burst of a pack

A pack was sealed, written and summed in one go. It now goes through the disk's budget in slices of 256 KiB, each written back at once, with its MD5 taken on the way and its buffers reused. These were not measured apart.
One node on one CPU at 3,000 postings a second, data in memory, versitygw on other CPUs, runs of 15 s in turn on a machine that others were using:

| | Off | In one go | In slices |
|---|---|---|---|
| CPU a write, µs | 197, 179, 186 | 195, 178, 180 | 195, 177, 188 |
| p99, ms | 10.8, 9.7, 11.7 | 21.8, 8.4, 12.2 | 11.1, 8.6, 19.2 |

The noise is larger than any difference, and the middle column is of an older build in other ways too. Its profile, with a directory as the store, put backup at about 3% of the CPU: 1.0% for packs, 0.9% for the copy on the loop, and the rest for uploads and statuses.

Five reference nodes at 15,000/s (`--scale 0.1`, a directory in memory) were run once each way, and not without backup, so the aim of p99 within 10% is still not shown. In one go they missed 150 ms over 50 s.
In slices, on a later build, p99 was 66 ms over 30 s. The lag was at most 5.2 s in the first, and 19 s through an overload and a kill that followed the second. No run was long enough to regroup.

The slices first also waited for the gaps between rounds, as checkpoints do. A saturated node has none, and its lag grew to 30 s in 30 s. They now give way for a second at most, and the same run lags by 3.5 s.

An earlier experiment, on 25,482 postings at a quarter of month end's size, had found 581 bytes of entries a posting, 471 once compressed and sealed, for 1.6 µs. That is what made it cheap enough to upload each change twice,
and so to regroup instead of keeping an index.

## What was wrong at first

- The index of footers kept an object for every section, by group. With 300 databases active on each of five nodes, an hour of packs would have taken about 280 MB
  on each. It now scans the footers, and a node regroups early at 65,536 sections.
- `io.ReadFull` reports a short object and a connection that broke alike, so a cut network would have been noted as damage.
- A leader read only its own cell's packs, on the guess that mending would cover the rest. But a database that has just moved has no old log, so four of 24 showed false gaps when
  a cluster grew to two cells. Before it reports a gap or a loss, a leader now reads every node's footers, and keeps only its own databases' sections.
- A conflict was known only to the process that found it. A rolled-back cluster that had gone past its archive would, after a restart, have continued the other history by index, and said `ok` of a chain that does not add up.
  The conflict is now in the topology, and a mend compares the state that it starts from.
- A database that had been idle for 100 s showed as 100 s of lag for a moment after it changed leaders. A report now waits up to 1.5 s for such databases to be planned.
- Changes had their entry's stamp, which is the millisecond in which its round began. A script that noted the time and then deleted its rows got a fork without them.
  The buffer now stamps a change in microseconds as the leader applies it, which is after the request and before the answer. Only mended changes keep the entry's stamp.
- A repeated recovery found every name taken and exited 0, although the first had reported a gap.
- A time chose the last database of the name that had been *saved* by then. Between a namesake's creation and its first save, which is five seconds or a whole outage of the bucket,
  a fork had the deleted database's rows, and a recovery left new databases out and exited 0. A document's name now has the time at which its replica was founded. If the saving process
  did not see that, all times after the predecessor's last change are refused. The saver's scans were too coarse for this: they would put the five seconds before each creation in doubt.
- A group that a rescue had replaced was taken to have been idle since its last pack, although its leader had died with up to five seconds unsaved. Four of four exports lacked a row that the rescued
  databases had. The same name now has the content that the rescue began with, and the times after the last pack are refused if that differs.
- A recovery of a time before a rescue took the old group's settings, and so revived tokens that were revoked after it.
- A recovery that was repeated with another time took the first one's databases for its own. The topology now has the time.

## What a check from outside found

| Fault | Mended by | Not by |
|---|---|---|
| Chains were joined by content, so unsaved changes that undid each other looked like an idle database, and a time between them gave the earlier state | Every replica knows the index of its file's last change. It is in the base record, travels with a copy, and is part of each point in the archive | SQLite's change counter, which exclusive locking leaves alone, and which would put page 1 into every delta. Nor by taking the log's base as a bound: that moves past elections, so each restart would make false gaps |
| An undelete was short without a word if the deletion had gone ahead unsaved | Each replica that is destroyed for a tombstone writes its last state to the archive. A history that does not reach that, or has ended without one, is refused past its last point | A flag in the directory. It would miss writes between the wait and the tombstone, and call every deletion during an outage unsaved |
| The state was `ok` for up to a day with every base removed | Each chain is listed hourly, a status lists eight more on each node, and one loss has all listed. The oldest base is remembered too | Listing all each minute: 100 requests a second for 6,000 databases |
| A database that moved while the bucket was away got a gap of 37 s | Any replica mends from its log when the leader asks. The wait for other nodes' packs now counts from the bucket's return. The spool, with the sealed key, outlasts a restart | |

Changes from before a replica began to record its last one are still joined by content. A gap remains, and is listed, if a node dies while the bucket is away and every log is freed before it returns.

Before those repairs, of 120 forks at random moments, under kills, pauses and a cut, hung and full bucket, 115 matched the clients' history and 5 were refused.

## Details that the manual leaves out

These hold for 0.2.0.

### Recovering a cluster

If the bucket has lost any one object, or both objects of an upload that is some seconds old, the recovery is either whole or says what it lacks. It exits 3, and names the databases, if:

- some are missing, or end before a gap or before what is known to have been saved;
- the archive ends over a minute before `--lost-at`;
- some are left from an earlier recovery that had other data, such as a rehearsal. Later holds and withdrawals are taken all the same;
- with `--at`, a wrong clock leaves a deletion or the migrations in doubt, or a migration had run that was not yet saved.

### Replacing an archive

An old archive is marked as outdated when the next begins, or after a stop at the first revocation or suspension. Until it is, those answer `OUTCOME_UNKNOWN`. If you have deleted it, repeat the start or stop with `--discard-unsaved`.

`backup start` takes the bucket's URL, or that of the cluster's present archive, and refuses any other archive's.

### HTTP

All need an admin token. A state that is not saved is 409 `NOT_RESTORABLE`, with the nearest points in `before` and `after`.

| Request | Does |
|---|---|
| `PUT /v1/backup` `{"url","keep"}`, `DELETE /v1/backup` | Starts or changes; stops. `keep` is a duration such as `"30d"`. Both take `?discard_unsaved=1` |
| `GET /v1/backup` | `{"state","lag","behind","gaps","bytes","drills","problems"}`. `lag` is in seconds, and `behind` counts databases |
| `POST /v1/backup/verify`, `/drill` | 202. `unverified` in the status counts down, and `drills` counts the databases whose last one passed |
| `POST /v1/backup/rekey` | 200 |
| `GET /v1/backup/restores` | `{"restores":[{"name","done","total"}]}`: the bytes fetched for each fork, restore and undelete that is running |
| `POST /v1/backup/recover` `{"from","at","lost_at","keep_tokens"}` | 202. `GET` gives `{"state","total","done","alive","problems","databases"}`, until `state` is `complete` or `incomplete` |
| `GET /v1/databases/{name}/history` | `{"bookmark","saved","ranges"}` |
| `POST /v1/databases/{name}/fork` `{"name","at","migrate"}` | 201 and `{"name","bookmark","time"}` |
| `POST /v1/databases/{name}/restore` `{"at"}`, `{"before_migration"}` or `{"undo":true}` | Restores or undeletes, and answers `{"name","bookmark","time","undo"}`, with a `note` about ids, or `unchanged` if there was nothing to do. Also takes `migrate`, `again`, `only_deleted` and `dry_run`. A dry run answers `batches`, which it also calls `commits`, and `uncounted` if there may be more |
| `DELETE /v1/databases/{name}?erase=1` | 202 while packs or uploads still have its changes, so repeat it; then 200. `not_erased` lists what it leaves |
| `GET /v1/databases?deleted=1` | What can be undeleted |

### Outdated archives

A recovery from an outdated archive takes the revocations of the later ones beside it. Without those, every database needs new tokens, unless `--keep-tokens` says that none was revoked. Repeat any hold or withdrawal that was made while backup was off.
