# Journal

Why Flotilla is built as it is: for each decision, the problem, what was tried and what was measured. An entry
speaks of the code as it was then. [docs/](../docs) says what holds now.

**Replication and storage**

- [shared-log.md](shared-log.md): one log for all groups, and telling a torn tail from damage.
- [damage.md](damage.md): what counts as damage, and what the log can lose and go on.
- [salvage.md](salvage.md): plain files from whatever is left.
- [backup.md](backup.md): one upload a node, and the bucket's listing as the only index.
- [restore-in-place.md](restore-in-place.md): a restore is one write, and needs no fence.
- [page-deltas.md](page-deltas.md): diffing, hashing and flushing pages.
- [lazy-files.md](lazy-files.md): when a database's file is written, and trusted again after a crash.
- [hot-file.md](hot-file.md): checkpoints that write the changing pages side by side, and deltas that copy.
- [disk-budget.md](disk-budget.md): pacing a disk whose limits are unknown, cold starts and slow disks.
- [elections.md](elections.md): finding a dead leader without ticking its followers.
- [failover.md](failover.md): what a dead node, a cut link or a bad disk cost under load, and why.
- [recovery.md](recovery.md): why a replica that is behind catches up outside Raft.
- [returning.md](returning.md): pacing a node's return, restart and rebuilding under load.
- [identity.md](identity.md): noticing a disk that went back in time.
- [keepers.md](keepers.md): why a promise counts only once other disks have its position, which replaced that guess.
- [namesakes.md](namesakes.md): two processes with one node's name.
- [half-a-directory.md](half-a-directory.md): a log and files from different times, and who may give entries up.
- [whose-disk.md](whose-disk.md): old logs, second foundings, volumes that are not mounted, and names that a rescue forgot.
- [self-repair.md](self-repair.md): why repair gives nothing up without proof, and how a real disk comes back.
- [stuck-groups.md](stuck-groups.md): a follower without room, files that stay unusable, and records that only grew.
- [engine-parts.md](engine-parts.md): splitting the engine into parts that own their state.
- [drafts.md](drafts.md): drafts: a full log still starts, votes and keeps.
- [quick-starts.md](quick-starts.md): a start reads outlines, not the log.
- [repair-by-pages.md](repair-by-pages.md): a replica is repaired by the pages that differ.
- [restore-beside-a-stand-in.md](restore-beside-a-stand-in.md): a restore beside a directory that stands in for a volume.
- [charging-writes.md](charging-writes.md): charging a write once its size is known.
- [heirs.md](heirs.md): who succeeds a busy leader, and how soon.
- [returning-under-load.md](returning-under-load.md): slow disks, long absences, empty nodes and overload at month end.

**SQL**

- [sqlite-binding.md](sqlite-binding.md): getting SQLite into the binary, and the traps in its sandbox.
- [sqlite-version.md](sqlite-version.md): which release has the fewest faults, and repairing what another wrote.
- [erasure.md](erasure.md): keeping deleted rows out of reads and exports.
- [counters.md](counters.md): `changes()` for each stream, through SQLite's public interface.
- [changing-tables.md](changing-tables.md): `ALTER COLUMN`, and the rows that drizzle-kit lost.
- [schema-limits.md](schema-limits.md): no statement may leave a database that cannot be opened.
- [imports.md](imports.md): telling damage from what ordinary SQL leaves behind.
- [fast-lane.md](fast-lane.md): one worker for short calls, and how long ones leave it.
- [long-reads.md](long-reads.md): sharing what is left of the CPU among reports, and where they run.
- [idempotency-keys.md](idempotency-keys.md): keys that survive exactly what their writes survive.
- [spent-keys.md](spent-keys.md): three layouts for a day of keys on disk.
- [one-outcome.md](one-outcome.md): recording errors and commits, so that no retry is misled.
- [migrations.md](migrations.md): reaching every database once, and missing none.
- [migration-tools.md](migration-tools.md): applying other tools' files as they do.
- [moving-in.md](moving-in.md): databases that have had migrations elsewhere.
- [late-requests.md](late-requests.md): a deletion that outlives its database, and a write that outlives its token.
- [undoing-migrations.md](undoing-migrations.md): withdrawing and holding, and what one transaction cannot honour.
- [large-writes.md](large-writes.md): writes and results that are larger than memory.
- [see-and-stop.md](see-and-stop.md): counting, ranking, cancelling and suspending a tenant's work.

**Clients**

- [front-door.md](front-door.md): why the commonest request bypasses `net/http`.
- [decoding-calls.md](decoding-calls.md): recognising a call's shape instead of parsing it.
- [forwarding.md](forwarding.md): telling a slow call from a lost one.
- [client-transactions.md](client-transactions.md): keeping statements within their client's transaction.
- [unreadable-results.md](unreadable-results.md): a result that a client cannot read never hides a commit.
- [dumps.md](dumps.md): importing SQL from sqlite3, D1 and Python.
- [credentials.md](credentials.md): scopes, the audit log, and changing the secret under load.
- [tokens.md](tokens.md): binding a token to one database, through restores, rescues and wrong clocks.
- [browsers.md](browsers.md): keeping web pages out of an insecure cluster, and other clients in.
- [websocket.md](websocket.md): why a socket ends at the node that accepted it.
- [exports.md](exports.md): a manifest, and what an import may call a success.
- [export-checksum.md](export-checksum.md): a checksum that travels inside the file.
- [commands.md](commands.md): timeouts, lost answers, and SQL that arrives as it was given.
- [receipts.md](receipts.md): a forwarded call without a key outlives its leader.
- [hrana-1.md](hrana-1.md): the Go driver's WebSocket, which repeats writes unasked.

**The cluster**

- [founding.md](founding.md): one command line that founds, restarts and rejoins.
- [status.md](status.md): accounting for every database without waking one, and room for repair.
- [disk-space.md](disk-space.md): counting what a disk has been promised, and who may use the reserve.
- [directory.md](directory.md): names, and creates and deletes that survive a crash.
- [proof.md](proof.md): what may be destroyed, rescued or removed, and on whose word.
- [rescue.md](rescue.md): why a rescue makes a new group, and a directory is rebuilt once.
- [cluster-version.md](cluster-version.md): upgrades that can be undone until an operator says otherwise.
- [balancing.md](balancing.md): repair and balance without a planner.
- [cells.md](cells.md): how nodes are grouped, and what broke at each size.
- [cells-alone.md](cells-alone.md): a name's hash decides its cell, and how a cell splits without moving.
- [cluster-parts.md](cluster-parts.md): the control plane as parts, and its simulation.
- [administrative-crowds.md](administrative-crowds.md): why administrative calls take turns.
- [what-a-rescue-can-know.md](what-a-rescue-can-know.md): a rescue keeps whatever a remaining disk or the backup knows.
- [restarts-under-load.md](restarts-under-load.md): restarts and take-overs at month end.
- [failures-at-month-end.md](failures-at-month-end.md): each fault against its bar, the cause of each spike, and a follower that is cheap to promote.
- [twice-the-rush.md](twice-the-rush.md): 30,000/s, a kill and a pause, against d1d15c9.
- [bars-at-full-size.md](bars-at-full-size.md): the bars for speed and faults, at full size on a quiet machine.
- [zones.md](zones.md): cells that mend their own zones.
- [relief.md](relief.md): relieving a full or hot cell.
- [thousand-nodes.md](thousand-nodes.md): a thousand simulated nodes that cost no more each than fifty.
- [a-hundred-machines.md](a-hundred-machines.md): whether a hundred machines keep the rate per node of five.
- [a-million-databases.md](a-million-databases.md): dormant replicas, and what still grows.

**Speed**

- [speed.md](speed.md): where the whole system's time went, and what won it back.
- [rounds.md](rounds.md): pacing by the spare CPU, quick transactions, several workers, and no single loop.
- [open-databases.md](open-databases.md): thousands of active databases, bounded by memory.
- [tail-latency.md](tail-latency.md): why p99 was missed with CPU to spare.
- [collector.md](collector.md): recycling calls and entries, for fewer garbage collections.
- [sharing-the-disk.md](sharing-the-disk.md): keeping checkpoints, the kernel and a restart out of the log's way.
- [little-memory.md](little-memory.md): data that does not fit the page cache.
- [vacuum.md](vacuum.md): the copies that a VACUUM held, and which could go.
- [posting-cost.md](posting-cost.md): what one write costs its leader.
- [cold-memory.md](cold-memory.md): prefetching, and one copy of each page.
- [timer-slack.md](timer-slack.md): the Go runtime's monitor thread on one CPU.
- [benchmark.md](benchmark.md): a generator that does not flatter, and an audit that scales.
- [benchmark-shapes.md](benchmark-shapes.md): checking transactions and reports under load.
- [benchmark-method.md](benchmark-method.md): what each shape sends, and what each figure counts.
- [reference-nodes.md](reference-nodes.md): a cloud's disk and a small machine's memory, on one large machine.
- [polled-loop.md](polled-loop.md): one polled loop.
- [connection-storms.md](connection-storms.md): clients that open connections all at once.
- [bursts.md](bursts.md): turns in bursts.
- [executor-cost.md](executor-cost.md): what a call costs around SQLite.
- [interactive-rate.md](interactive-rate.md): what bounds interactive transactions.
- [off-heap.md](off-heap.md): deltas and pages outside the heap.
- [one-copy.md](one-copy.md): one copy of each page.
- [what-changed.md](what-changed.md): the loop's work follows what changed.
- [slow-disk-and-overload.md](slow-disk-and-overload.md): one slow disk, and three times the load.
- [cost-of-a-write.md](cost-of-a-write.md): where a write's CPU goes, and timing a microsecond on a busy machine.
- [cost-of-an-entry.md](cost-of-an-entry.md): the engine, Raft and the log when every database is busy.
- [five-slower-machines.md](five-slower-machines.md): month end, a kill and a pause on separate machines.
- [earlier-performance.md](earlier-performance.md): the runs of earlier versions, PostgreSQL's among them.

**Testing**

- [simulator.md](simulator.md): a whole cluster from one seed.
- [fault-tests.md](fault-tests.md): real processes under load while things fail.
- [independent-check.md](independent-check.md): every promise, checked from outside.
- [break-in.md](break-in.md): attacks made from the documents alone, and the few that worked.
- [separate-machines.md](separate-machines.md): what showed only with a machine to each node.
- [promises.md](promises.md): the fixed list of promises, and [what checks of it found](promises-checked.md), also [of the newest](promises-checked-again.md).
- [limits.md](limits.md): limits that break no promise.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes below cost in all.
- [cost-of-keepers.md](cost-of-keepers.md): what those since d1d15c9 cost at month end.
- [backup-checked.md](backup-checked.md): backup, checked from outside.

## Bugs

One file for each: how it showed, its cause, the fix, its test and what it cost. A number in a file's name is from the list of bugs that
were known at 31ebb87. [bugs.md](bugs.md) has the earlier ones.

**Open**, and so among the [known issues](../docs/known-issues.md)

- [With one node down and a second full, restarts can leave a database unreadable](bug-full-follower-waits-for-an-absent-one.md)
- [The native `libsql` package can stay in its transaction](bug-native-client-stays-in-its-transaction.md)
- [A database that an earlier version spoiled exports, but does not import](bug-old-databases-that-do-not-import.md)
- [After disks that were far too slow have recovered, some calls are still refused](bug-slow-disks-still-bring-elections.md)
- [Large writes can take a small log past its limit, with no fault](bug-small-log-spills-without-a-fault.md)
- [Two logs that lose more than entries' data stop every database that the two nodes share](bug-unreadable-batches-in-two-logs.md)
- [Some of SQLite is refused](bug-promise2-parts-of-sqlite-are-refused.md)

**Fixed since d1d15c9**

- [Leaders stayed uneven after the load had evened out](bug-leaders-stay-uneven.md)
- [A connection that its client had reset killed the node](bug-reset-connection-kills-its-node.md)
- [A cancelled call ran again at the next leader](bug-cancelled-call-runs-again.md)
- [A database with a majority is refused while the directory has none](bug-database-waits-for-the-directory.md)
- [A full disk ends reports of a large database whose replica has moved or been replaced](bug-full-disk-ends-snapshots-of-a-large-removed-replica.md)
- [A read with one slow function holds up its database's writes for 30 s](bug-slow-function-holds-up-writers.md)
- [A short read that is starved waits a minute, and is then told to do less](bug-starved-read-is-called-too-long.md)
- [An open read-only transaction keeps a deleted database's space for half a minute](bug-transaction-keeps-a-deleted-databases-space.md)
- [A founder that was made late was left out, though its database had no majority without it](bug-late-founder-stays-absent.md)
- [A rescue gave up on a node that was about to join](bug-rescue-gives-up-on-a-joining-node.md)
- [A snapshot that was found to be old was admitted once its only witness had been restored](bug-retired-snapshot-returns.md)
- [A leader whose file has rotted keeps its database down, though the other two could go on](bug-damaged-leader-stands-in-the-way.md)
- [A replica that missed a little never catches up, if its disk cannot hold the database twice](bug-replica-needs-room-for-a-second-copy.md)
- [Evening out the leaders ended an open transaction](bug-balancing-ends-a-transaction.md)
- [A stop exited 0 on the goodbyes of nodes that had started again](bug-goodbyes-outlive-a-restart.md)
- [A node that restarted alone served a token that was revoked while it was down](bug-lone-node-serves-a-revoked-token.md)
- [A node that was cut off exits 0 with files that lack writes](bug-cut-off-node-stops-with-an-old-file.md)
- [A clock that was ahead makes later revocations refuse new tokens](bug-fast-clocks-push-revocations-ahead.md)
- [If every founder starts without its volume, they found a new and empty cluster](bug-founders-without-volumes.md)
- [With one node dead, a disk that had no free block makes restarted nodes wait](bug-full-disk-leaves-no-witness.md)
- [With one node dead, the last of the others to stop waits for it](bug-last-node-to-stop-waits-for-a-dead-one.md)
- [A write that is repeated very late is applied again](bug-late-repeat-is-applied-again.md)
- [A restored node ends the fence around nodes that were named as lost](bug-restored-keeper-ends-a-fence.md)
- [Bulk work that begins at once has small writes refused for some seconds](bug-bulk-work-that-begins-at-once.md)
- [Bulk writers that read, or have waited, pass for small ones](bug-bulk-writers-escape-their-line.md)
- [With full logs on disks without a free block, a deletion makes no room](bug-full-log-keeps-a-deletion-from-making-room.md)
- [A log that can be neither checkpointed nor spilled grows past its limit](bug-log-that-cannot-be-freed-keeps-growing.md)
- [Nodes that a rescue named as lost can still acknowledge writes](bug-lost-nodes-that-still-run.md)
- [Text just below the smallest integer can leave an index on an expression behind](bug-number-below-all-integers-leaves-its-index.md)
- [After a rescue of the directory, a deleted database may return](bug-rescued-directory-forgets.md)
- [A restored volume that is away during a rescue can undo a revocation for a moment](bug-restored-volume-is-away-during-a-rescue.md)
- [A restored volume that looks just like a restart is believed](bug-restored-volume-looks-like-a-restart.md)
- [After the end of a wait, a deleted database can take its name from a later one that has lost its majority](bug-revived-database-ousts-a-lone-successor.md)
- [After a rescue that ends a wait, a deleted database can serve for some seconds](bug-revived-database-serves-for-some-seconds.md)
- [A write that is running outlasts a revocation by a rescue](bug-running-write-outlasts-a-rescues-revocation.md)
- [After an old disk has been believed, the last copy of a lost write can be overwritten](bug-some-forks-go-unnoticed.md)
- [Stock SQLite finds rows missing from an index on JSONB of an edited text](bug-stock-sqlite-disagrees-with-an-index-on-edited-json.md)
- [A token that is dated beyond any time that the cluster knows outlives a revocation](bug-token-dated-beyond-the-cluster.md)
- [A database that was deleted without its replicas can return after 100,000 more deletions](bug-very-old-deletion-is-forgotten.md)
- [The log of a node that waits for a witness grows past its limit if an entry in it has rotted](bug-waiting-node-outgrows-a-rotted-log.md)
- [A transaction whose repeated COMMIT was told NOT_APPLIED can appear after a rescue](bug-wrong15-repeated-commit-and-rescue.md)
- ["Healthy" beside a failed migration or a cell in one zone, and a silent cell counted as nothing](bug-healthy-beside-trouble.md)
- [One start in forty touched 1.5 GB](bug-a-start-touches-its-whole-heap.md)
- [A node died or stalled with the reader of its log](bug-node-depends-on-its-logs-reader.md)
- [Tokens travelled unencrypted by default](bug-tokens-travel-in-the-clear.md)

**Fixed: lost data**

- [A node on an old disk voted if its witnesses were away](bug-loss1-old-disk-votes-without-a-witness.md)
- [An empty directory passed for the witness of an old disk](bug-loss2-empty-directory-passed-for-a-witness.md)
- [An old disk voted though all its witnesses answered](bug-loss3-witness-forgets-the-last-write.md)
- [A majority was stuck for good behind a replica that had no usable file](bug-loss4-stuck-behind-a-replica-without-a-file.md)
- [A replica with an unusable file gave up entries that only one other disk had](bug-loss5-entries-given-up-too-early.md)
- [A migration emptied a child table in every database](bug-loss6-migration-drop-cascades.md)
- [A full-text index was committed corrupt after a statement ran out of memory](bug-loss7-fts5-after-out-of-memory.md)
- [An unclosed bracket in ALTER COLUMN dropped the next column](bug-loss8-alter-column-drops-a-column.md)
- [Rot in idle replicas went unseen until no copy was left](bug-loss9-idle-rot.md)
- [A confirmed size limit was undone by an earlier attempt that arrived late](bug-loss10-size-limit-undone.md)
- [A rescue could choose only a deleted database, and not the live one of its name](bug-loss11-rescue-prefers-the-deleted-namesake.md)
- [After a rescue of the directory, an imported database's name was given to a new one](bug-loss12-imported-name-given-away.md)
- [Without TLS, a bit that flipped between nodes was committed or exported](bug-loss13-flipped-bit-between-nodes.md)
- [Founders of a new cluster joined another one](bug-loss14-founders-join-a-strange-cluster.md)
- [A database's only voter was rolled back in silence](bug-loss15-sole-voter-is-rolled-back.md)

**Fixed: wrong answers**

- [A repeated COMMIT succeeded for a write that was never applied](bug-wrong1-repeated-commit-on-a-snapshot.md)
- [The advice to send COMMIT again could commit half a transaction](bug-wrong2-lone-commit-after-a-lost-call.md)
- [Rows came under the column names of a schema that was rolled back](bug-wrong3-stale-column-names.md)
- [A named ROLLBACK was taken for something else](bug-wrong4-named-rollback.md)
- [ALTER COLUMN committed rows that break other constraints](bug-wrong5-alter-column-breaks-constraints.md)
- [A node's shortage of memory was called the statement's error, and recorded under its key](bug-wrong6-shortage-called-the-statements-error.md)
- [The cluster's own export could not be imported](bug-wrong7-own-export-is-refused.md)
- [A paused migration was said to have changed nothing, though a database took it](bug-wrong8-paused-migration-changed-a-database.md)
- [`migrate` exited 0 while rescued databases lacked the file](bug-wrong9-migration-misses-rescued-databases.md)
- [The deletion that deleted a database answered 404, and two could both succeed](bug-wrong10-deletion-answers-404.md)
- [Salvage called a rolled-back log sound](bug-wrong11-salvage-trusts-an-old-log.md)
- [With a cell silent, the metric said healthy for three minutes](bug-wrong12-silent-cell-under-healthy.md)
- [After a clean stop of a whole cluster, some files lacked acknowledged writes](bug-wrong13-clean-stop-leaves-writes-out.md)
- [A stop that `--stop-timeout` cut short exited 0](bug-wrong14-stop-cut-short-exits-0.md)
- [A write that was told NOT_APPLIED could appear after a rescue](bug-wrong15-refused-write-after-a-rescue.md)
- [A read-only transaction missed a write that was acknowledged before its first statement](bug-wrong16-snapshot-taken-at-begin.md)
- [A request was carried out after its deadline, if the clock was set back](bug-wrong17-deadline-with-a-clock-set-back.md)
- [Once migrations added up to 32 MiB, new databases got no schema](bug-wrong18-long-history-of-migrations.md)

**Fixed: tokens that worked when they should not**

- [The repeat of an interrupted revocation was told that it was done](bug-access1-repeated-revocation.md)
- [With clocks that were behind, a revocation revoked nothing](bug-access2-revocation-with-slow-clocks.md)
- [A revoked token read on in its transaction, at a deposed leader](bug-access3-revoked-token-reads-in-its-transaction.md)
- [A revoked token held all of a node's connections, and memory with each](bug-access4-dead-token-holds-sockets.md)

**Fixed: crashes**

- [Many large writes at once could kill a node](bug-crash1-large-writes-at-once.md)
- [Two statements crashed one leader after another](bug-crash2-panic-in-a-call.md)
- [A stranger with no token could take all of a node's memory](bug-crash3-strangers-take-memory.md)
- [A plain build crashed on one CREATE VIRTUAL TABLE](bug-crash4-plain-build-mixes-two-sqlites.md)
- [One tenant could exhaust a node's memory in five ways that no limit counted](bug-crash5-one-tenant-exhausts-memory.md)
- [One tenant's open read transactions can kill a node](bug-crash6-snapshots-keep-memory.md)
- [One erased sector kept a node from starting](bug-crash7-erased-sector.md)
- [A follower whose disk hung kept a message for each read](bug-crash8-answers-pile-up-behind-a-hung-disk.md)
- [Requests about migrations panicked on a node that was still joining](bug-crash9-requests-to-a-node-that-is-joining.md)
- [One migration killed a node that led 2,000 databases](bug-crash10-entries-of-open-databases.md)
- [A node kept up to 4 MiB for each peer that had ever been removed](bug-crash11-buffers-of-removed-peers.md)

**Fixed: one tenant stopping others**

- [One slow SQL function could stop its database for hours](bug-tenant1-function-cannot-be-stopped.md)
- [Reads that were stuck inside a function took a node's CPU at normal priority](bug-tenant2-stuck-reads-take-the-cpu.md)
- [A megabyte of stored semicolons was scanned for every step](bug-tenant3-stored-sql-escapes-the-clock.md)
- [Open read transactions can fill a node's disk](bug-tenant4-snapshots-keep-hot-files.md)
- [Large sorts can fill a node's disk](bug-tenant5-sorts-fill-the-disk.md)
- [One tenant's read transactions can stop the export and repair of others](bug-tenant6-snapshots-share-one-budget.md)
- [One tenant's idle reads took the memory that all connections share](bug-tenant7-idle-reads-take-sqlites-memory.md)
- [Large results delayed or dropped everybody's answers](bug-tenant8-large-results-block-replies.md)
- [A crafted import could hold a CPU and its name long after its time limit](bug-tenant9-import-outlasts-its-limit.md)

**Fixed: hangs**

- [On XFS, a database larger than the free space stopped every write](bug-hang1-allocation-on-xfs.md)
- [A checkpoint that had no room was tried in the same way for ever, and held the log](bug-hang2-checkpoint-without-room.md)
- [A node with a slightly slow disk is given more load](bug-hang3-balancer-loads-the-slow-node.md)
- [When all disks are too slow, leaders go round and round](bug-hang4-leaders-go-round-slow-disks.md)
- [A disk that is far too slow for its load comes to stop nearly all writes](bug-hang5-slow-disk-stops-all-writes.md)
- [A database that is written faster than it can be copied is never rebuilt](bug-hang6-rebuild-outrun-by-writes.md)
- [Behind a slow link, a rebuild never ended](bug-hang7-rebuild-on-a-slow-link.md)
- [A quiet leader whose disk hung kept its databases](bug-hang8-quiet-leader-with-a-hung-disk.md)
- [One hung disk and one full disk stopped even reads](bug-hang9-hung-disk-beside-a-full-one.md)
- [After a pause during a join, status stayed at risk and a drain never ended](bug-hang10-deposed-leader-asks-itself.md)
- [A paused peer held a transfer, and with it a node's stop, for ever](bug-hang11-paused-peer-in-a-transfer.md)
- [One stale DNS answer broke administration for good](bug-hang12-stale-dns-answer.md)
- [Nodes that had all moved never met, if the network came up late](bug-hang13-nodes-that-all-moved.md)
- [Damage to the logs of two nodes stopped databases that it did not touch](bug-hang14-log-damage-retires-the-node.md)
- [Two voters that were to leave handed the leadership to each other at every tick](bug-hang15-leadership-goes-round.md)
- [A sleeping leader never told its follower of a late commit](bug-hang16-late-commit-not-told.md)
- [One cut link blocked export, revoke and delete](bug-hang17-cut-link-blocks-administration.md)
- [`db create` waited up to a minute while another cell was down](bug-hang18-create-waits-for-another-cell.md)
- [After a power loss, writes end as unknown where a refusal would do](bug-hang19-calls-wait-for-replay.md)

**Fixed: documents that said what was not so**

- [A read could wait for another stream's statement](bug-promise1-reads-wait-for-a-statement.md)
- [EXPLAIN of a write rolled back a transaction that had written to an R-tree](bug-promise2-explain-interrupts-transaction.md)
- [The Dockerfile's build failed for want of sqlite3.h](bug-promise3-dockerfile-lacks-headers.md)
- [A follower's refusal ended a report that the leader could have run](bug-promise4-followers-refusal-ends-a-report.md)
- [The systemd unit started without its volume, and a lost cell does not always return as it was](bug-promise4-unit-starts-without-its-mount.md)

**Fixed: found while those were being fixed**

- [After a `ROLLBACK` in doubt, the rest of the next transaction committed by itself](bug-abandoned-mark-frees-the-next-transaction.md)
- [ADD COLUMN took a definition that VACUUM could not make again](bug-added-column-breaks-vacuum.md)
- [An administrator's open transaction could go on reading a deleted database](bug-administrator-reads-a-deleted-database.md)
- [A migration's ALTER COLUMN checked foreign keys that its file had turned off](bug-alter-column-ignores-foreign-keys-off.md)
- [ALTER COLUMN left a contentless full-text index with the old words](bug-alter-column-leaves-a-contentless-index-behind.md)
- [The benchmark's audit fails a sound database whose query ran out of time](bug-audit-gives-up-on-a-slow-query.md)
- [One byte that is not UTF-8 stopped migrations, the shell's `.schema`, and `EXPLAIN`](bug-bad-text-stops-more-than-queries.md)
- [Among slow disks, the balancer swamps the one that has just caught up](bug-balancer-swamps-a-disk-that-caught-up.md)
- [After a `ROLLBACK` in doubt, half of an atomic batch was committed](bug-batch-loses-its-begin.md)
- [A blank machine that joined under a removed node's name was taken for that node](bug-blank-machine-is-taken-for-the-removed-node.md)
- [A brief refusal ends a socket's stream, with an unknown outcome](bug-brief-refusal-ends-a-stream.md)
- [Many databases' large writes have another's small ones refused](bug-bulk-writes-crowd-out-small-ones.md)
- [A busy node refuses a large call with an HTTP error, which a client leaves its transaction for](bug-busy-node-refuses-without-the-baton.md)
- [A node that had been confirmed waited again for a longer log](bug-confirmed-node-waits-again.md)
- [Waiting transactions keep long names, in no account](bug-connections-keep-long-names.md)
- [One token's connections kill a node](bug-connections-with-a-token-kill-a-node.md)
- [Two seeds of the control plane's simulation failed through its model](bug-control-plane-model-false-alarms.md)
- [After a crash of all nodes with clocks behind, a revoked token worked](bug-crash-forgets-the-time.md)
- [Each crash in a row put a node's time another 10 s ahead](bug-crashes-add-up-to-a-later-time.md)
- [No index could be made on a large table with many STORED columns from JSONB](bug-create-index-computes-all-stored-jsonb.md)
- [In a cell of three, the two ends of a cut link created no database](bug-creation-across-a-cut-link.md)
- [A socket's cursor takes many times what it is counted for](bug-cursors-take-more-than-they-count-for.md)
- [A running node behind one cut link was removed as dead](bug-cut-link-passes-for-a-dead-node.md)
- [A node with a damaged replica could crash as it started](bug-damaged-replica-crashes-the-start.md)
- [Large calls with many arguments kill a node](bug-decoded-calls-are-in-no-account.md)
- [Survivors forgot the deletions of their last second, and a rescue revived those databases](bug-deletion-forgotten-in-a-power-cut.md)
- [A node with a full disk forgot deletions, and a rescue revived those databases](bug-deletion-forgotten-on-a-full-disk.md)
- [A deposed leader called a good token revoked](bug-deposed-leader-refuses-a-good-token.md)
- [A database without a majority was described as having a leader](bug-described-leader-has-no-majority.md)
- [A node that was drained at once lost its last requests](bug-drained-node-falls-silent.md)
- [DROP TABLE changed another table's rows in spite of its guard](bug-drop-table-reaches-others-by-a-detour.md)
- [A dry run passed an ALTER COLUMN that the real run refused](bug-dry-run-skips-alter-columns-check.md)
- [On a WebSocket, a transaction committed without a statement that had met an expired token](bug-expired-token-leaves-a-gap.md)
- [After an export, a full disk still ended reports and read-only transactions](bug-export-ends-snapshots-on-a-full-disk.md)
- [Clearing up after a failed sync could hide it](bug-failed-sync-hidden-by-clean-up.md)
- [A failed sync of the recorded time did not end the node](bug-failed-sync-of-the-time-is-ignored.md)
- [After a rescue of the directory, a database that had a majority got 404](bug-false-404-after-a-rescue.md)
- [After a shard had dropped rows of freed names, the first creation of a new name got 409](bug-false-409-for-a-new-name.md)
- [A transaction misses a revocation by a rescue that comes during its call](bug-floor-that-rises-during-a-call.md)
- [A follower that had skipped into a large write was sent a file that it could not use, for ever](bug-follower-skips-into-a-unit.md)
- [Of two followers without room, only the one that could not skip was asked to](bug-follower-that-cannot-skip-is-the-only-one-asked.md)
- [The last copy of a lost write was overwritten unless the old disk owned up](bug-fork-unnoticed-without-the-old-disks-word.md)
- [Replicas whose committed histories differed were not noticed](bug-forked-histories-go-unnoticed.md)
- [A founding that was cut short never ended](bug-founding-waits-for-witnesses.md)
- [A full-text table with `secure-delete` went on finding deleted rows](bug-fts5-secure-delete-keeps-rows.md)
- [A full disk ends reports whose replica has moved or been replaced](bug-full-disk-ends-snapshots-of-a-removed-replica.md)
- [A full disk ends reports and read-only transactions](bug-full-disk-ends-snapshots.md)
- [A node whose log was full at a power loss waited for a dead one](bug-full-log-leaves-no-witness.md)
- [A full response refused its batch's `ROLLBACK`, and later writes were lost](bug-full-response-refuses-its-rollback.md)
- [With the Go driver, the rest of a transaction committed by itself](bug-go-driver-commits-the-rest.md)
- [With the Go driver, the rest of a transaction committed by itself after a text with a `COMMIT`](bug-go-text-with-a-commit-frees-its-transaction.md)
- [A good token commits what a revoked one has written](bug-good-token-commits-a-revoked-write.md)
- [After half a surrogate pair, the rest of a transaction committed by itself](bug-half-a-pair-ends-a-transaction-unseen.md)
- [A rescue that was held up gave up nodes that had returned](bug-held-up-rescue-gives-up-running-nodes.md)
- [Idle connections shut newcomers out](bug-idle-connections-shut-newcomers-out.md)
- [An import gave up on an index that was very slow to check](bug-import-gives-up-on-slow-expressions.md)
- [An import did not check an index whose name the schema spells in two cases](bug-import-misses-an-index-named-in-another-case.md)
- [An import missed damage in some full-text tables](bug-import-misses-damage-in-some-full-text-tables.md)
- [An import did not notice damage under some indexes](bug-import-misses-damage-in-some-indexes.md)
- [An import refused, or kept, index entries that another SQLite had computed otherwise](bug-import-of-another-sqlites-index.md)
- [An import took a file whose virtual table was too damaged to open](bug-import-takes-a-virtual-table-that-does-not-open.md)
- [An index on a STORED column that another SQLite computed lost rows](bug-imported-stored-column-drifts.md)
- [An UPDATE left the index on a STORED column behind](bug-index-on-a-stored-column-falls-behind.md)
- [An index on `jsonb_extract()` of an object or an array missed rows](bug-index-on-an-extracted-object.md)
- [An index on json_array(a) missed rows that came from json()](bug-index-on-json-misses-rows.md)
- [An import of many databases that is interrupted can omit `OUTCOME_UNKNOWN`](bug-interrupted-import-omits-outcome-unknown.md)
- [A rescue of the root that was cut short was never recorded](bug-interrupted-rescue-of-the-root.md)
- [An index on `jsonb(a)` missed rows, and a `STORED` one kept an export from importing](bug-jsonb-has-more-than-one-form.md)
- [The kernel keeps megabytes for each client that does not read](bug-kernel-keeps-what-clients-do-not-read.md)
- [One tenant's large results can delay or drop another's large ones](bug-large-messages-share-a-queue.md)
- [A write from the moment after a snapshot lost its last copy](bug-last-write-of-a-fork-is-overwritten.md)
- [A rescue, a release, a withdrawal, a correction or a drain that came late undid a later change](bug-late-calls-undo-later-ones.md)
- [A copy that took long to make outlived its database](bug-late-copy-outlives-its-database.md)
- [A withdrawal that was late on its way from the client withdrew a correction](bug-late-withdrawal-hits-a-correction.md)
- [A leader whose disk hangs on reads alone keeps its databases](bug-leader-whose-reads-hang.md)
- [A migration that renamed a table under `legacy_alter_table` emptied another](bug-legacy-rename-ignores-foreign-keys-off.md)
- [After a rescue of the directory, lists left a database out, and a migration was done without it](bug-lists-omit-a-forgotten-database.md)
- [After a rescue of the root, a new migration could count as done without running](bug-migration-ids-follow-the-clock.md)
- [A replica that moved still ended a read-only transaction whose files were closed](bug-moved-replica-ends-a-snapshot-of-closed-files.md)
- [A replica that moved still ended a read-only transaction that began after a write](bug-moved-replica-ends-an-unread-snapshot.md)
- [A replica that moved, or caught up by a copy, ended its reports and read-only transactions](bug-moved-replica-ends-its-snapshots.md)
- [After a failed call, `@tursodatabase/serverless` ran the rest of a transaction outside it](bug-serverless-client-leaves-its-transaction.md)
- [The native client showed no code for a cursor that failed as a whole](bug-native-client-loses-the-code.md)
- [A neighbour's read-only transactions ended those of a small database](bug-neighbours-files-end-small-snapshots.md)
- [On a full disk, a neighbour's large snapshot ended a small one](bug-neighbours-files-in-memory-end-snapshots.md)
- [A new database had no schema while the root's cell was down](bug-new-database-lacks-migrations.md)
- [For a second after a change of leader, status could say "Healthy" too early](bug-new-leader-trusts-a-follower.md)
- [A new voter could lack entries that another replica had given up](bug-new-voter-lacks-what-was-given-up.md)
- [The documented upgrade did not work from 31ebb87](bug-no-way-to-upgrade.md)
- [A node that ran without its volume was called drained](bug-node-without-its-volume-is-called-drained.md)
- [A virtual column that was NOT NULL read as NULL](bug-not-null-column-reads-null.md)
- [An old disk that had served nothing cost another node its replica](bug-old-disk-owns-up-to-nothing.md)
- [An old disk voted twice in one term](bug-old-disk-voted-twice-in-a-term.md)
- [The databases' open files ignored the process's limit](bug-open-files-ignore-the-limit.md)
- [A very large open transaction keeps other databases' large writes out](bug-open-transaction-keeps-large-writes-out.md)
- [Many open transactions could kill a node](bug-open-transactions-keep-memory.md)
- [On a slow node, every read overtakes](bug-overtakers-swamp-a-slow-node.md)
- [A panic in a turn's commit ended the process](bug-panic-in-a-commit-ends-the-node.md)
- [A parked transaction keeps other databases' large reads out](bug-parked-transaction-keeps-reads-out.md)
- [After a rescue, a purge leaves a database one file, which may have rotted unseen](bug-purge-trusts-a-rescued-replica.md)
- [A disk quota that was used up ended the node](bug-quota-ends-the-node.md)
- [Behind a very slow link, a rebuild never ends](bug-rebuild-on-a-very-slow-link.md)
- [After a slow disk has recovered, checkpoints keep their lowest pace](bug-recovered-disk-keeps-its-lowest-pace.md)
- [A rescue that was refused had an old disk believed](bug-refused-rescue-ends-a-wait.md)
- [After a refused `ROLLBACK`, a connection failed every statement for good](bug-refused-rollback-leaves-a-stream-stuck.md)
- [Refusing a call that was full of colons took five seconds of CPU](bug-refusing-colons-takes-seconds.md)
- [After a `ROLLBACK` in doubt, `RELEASE` denied a transaction that had committed](bug-release-forgets-a-commit-in-doubt.md)
- [In Hrana 2, a transaction that `RELEASE` had committed was said to be rolled back](bug-released-transaction-is-denied.md)
- [A remembered deletion revoked the tokens of the name's next database](bug-remembered-deletion-revokes-the-next-database.md)
- [The only replica with a database's last writes could be removed or purged](bug-removal-trusts-a-damaged-majority.md)
- [A removal or a purge left the last writes on one replica, whose file had rotted unseen](bug-removal-trusts-a-lagging-majority.md)
- [Beside a damaged replica, a removal or a purge leaves a database one file, which may have rotted unseen](bug-removal-trusts-one-sound-file.md)
- [A removed machine that starts out of reach acts as a member for a moment](bug-removed-machine-is-a-member-for-a-moment.md)
- [A removed machine overwrote the topology with its old one](bug-removed-machine-overwrites-the-topology.md)
- [A removed machine took its name back from the node that had been given it](bug-removed-machine-takes-its-name-back.md)
- [A removed node that held only set-aside copies exited 0](bug-removed-node-hides-its-copies.md)
- [RENAME COLUMN made a column that was computed from itself](bug-renamed-column-is-computed-from-itself.md)
- [A full-text table that was renamed to one of its columns was lost, and its export refused](bug-renamed-full-text-table-does-not-open.md)
- [A repeated pull could stall a replica's recovery for good](bug-repeated-pull-stalls-a-recovery.md)
- [The repeat that finished a rescue of the root said that it was refused](bug-repeated-rescue-of-the-root-is-refused.md)
- [Repeats of a call that overtook together left snapshots open for ever](bug-repeats-that-overtake-leak-snapshots.md)
- [Repeats of a keyed call with a large result kill a node](bug-repeats-wait-for-their-commit-in-no-account.md)
- [A replica that its group had replaced was shown as a follower](bug-replaced-replica-is-shown-as-a-follower.md)
- [A rescue of everything exited 0 beside a database without a majority](bug-rescue-of-all-misses-a-forgotten-database.md)
- [A rescue of the root that had worked was reported as unknown, and its repeat refused](bug-rescue-overtakes-a-joining-node.md)
- [A rescue passed over a database whose leader was damaged, and exited 0](bug-rescue-passes-over-a-damaged-leader.md)
- [A rescue revived deleted databases while the node that remembered their deletion was down](bug-rescue-skips-a-silent-witness.md)
- [A rescue that lets a restored node go on could undo a revocation](bug-rescue-that-ends-a-wait-undoes-revocations.md)
- [A node could not restart on a disk with no free block](bug-restart-with-no-free-block.md)
- [A restarted leader exited 0 without a write that it had acknowledged](bug-restarted-leader-exits-0.md)
- [A restored node that was down during a rescue could undo a revocation for a moment](bug-restored-node-is-down-during-a-rescue.md)
- [The results of running calls could kill a node](bug-results-of-running-calls.md)
- [Results that wait for a slow commit are in no account](bug-results-wait-for-their-commit-in-no-account.md)
- [After the end of a wait, a deleted database could take its name back from a later one](bug-revived-database-ousts-its-successor.md)
- [A revoked token keeps its connections with OPTIONS *](bug-revoked-token-keeps-its-connections.md)
- [In a transaction that has ended, what follows a ROLLBACK succeeds without running](bug-rollback-hides-a-second-statement.md)
- [Two stock clients reported a refusal for a transaction that had committed](bug-rollback-masks-a-commit.md)
- [Salvage left out a rescued database, for a deletion that only the lost nodes knew](bug-salvage-believes-a-lost-deletion.md)
- [Salvage left out the last write of a replica that had given up its file](bug-salvage-of-a-forgone-file.md)
- [Salvage left out the last write of a replica whose file had rotted](bug-salvage-omits-a-damaged-replicas-last-write.md)
- [Salvage passed over a damaged replica whose log had replaced the bad page](bug-salvage-passes-over-a-healed-copy.md)
- [Salvage took the first file of a failed creation for a database](bug-salvage-takes-a-failed-creation.md)
- [Salvage took a half-received file for a database](bug-salvage-takes-a-half-received-file.md)
- [A read-only token kills a node with savepoints on a socket](bug-savepoints-fill-a-sockets-batons.md)
- [A second hello kills an insecure node](bug-second-hello-kills-an-insecure-node.md)
- [A second rescue of the root that was cut short was never recorded](bug-second-rescue-of-the-root-goes-unrecorded.md)
- [A command that gets two signals ends without a word, though its write is applied](bug-second-signal-says-nothing.md)
- [A test of a shard's rescue depended on where databases were placed](bug-shard-rescue-test-depends-on-placement.md)
- [Filling several shares of memory at once kills a node](bug-shares-of-memory-exceed-the-node.md)
- [The shell committed a transaction without a statement that it had not sent](bug-shell-commits-without-a-withheld-statement.md)
- [The shell and the console forgot that a transaction might have committed](bug-shell-forgets-a-commit-in-doubt.md)
- [A node whose removal a rescue had undone stayed silent for ever](bug-silent-node-misses-a-rescue.md)
- [The simulator excused faults that hid losses, and raised false alarms](bug-simulator-excuses-and-false-alarms.md)
- [The simulator did not expect a write that committed after its last restart](bug-simulator-misses-a-last-write.md)
- [The simulator took a write for lost that was in one disk's file and another's log](bug-simulator-misses-a-split-write.md)
- [The simulator took a file of hashes for the last of a replica](bug-simulator-takes-hashes-for-a-copy.md)
- [The simulator wanted a warning before the failed call had returned](bug-simulator-wants-a-warning-too-soon.md)
- [A follower gave up its file although an absent replica had none](bug-skip-leaves-one-file.md)
- [A follower that gave up its file for room could leave only one that was of use](bug-skip-leaves-one-usable-file.md)
- [A call that queues for a slow disk is refused only after a second](bug-slow-disk-refuses-after-a-second.md)
- [One follower behind a slow link stopped all writes after a large one](bug-slow-follower-stops-small-writes.md)
- [A node with a slow disk hands all its leaders to disks that are just as slow](bug-slow-leader-swamps-equal-disks.md)
- [A split of a shard that took over a minute began again for ever](bug-slow-split-starts-over.md)
- [Small writes are rationed for what bulk work has done](bug-small-writes-are-rationed-for-bulk-work.md)
- [A WebSocket denied a transaction that had committed](bug-socket-forgets-a-commit-in-doubt.md)
- [Over a WebSocket, long SQL that is not ASCII failed with `SQL_NOT_FOUND`](bug-socket-store-too-small.md)
- [A healthy cluster spilled acknowledged writes, and its log passed the limit](bug-sound-followers-spill.md)
- [A stop that had left nothing out exited 75](bug-sound-stop-exits-75.md)
- [A stalled split stopped migrations, hints and janitors for the names that were not moving](bug-stalled-split-stops-the-other-half.md)
- [A removal or rescue during an ordinary restart could revoke all tokens](bug-starting-node-passes-for-a-waiting-one.md)
- [A node that was stopped just after its start exited 0 without a write that it had acknowledged](bug-stop-before-admission-exits-0.md)
- [Beside a rotted replica, a follower exited 0 without a write that it had helped to acknowledge](bug-stop-beside-a-rotted-replica-exits-0.md)
- [A follower whose peers had died exited 0 with files that lacked writes](bug-stop-beside-dead-peers-exits-0.md)
- [A cluster that stops while replicas move can exit 0 and leave an old file behind](bug-stop-during-a-move-leaves-an-old-file.md)
- [A stop exited 0 beside a file that had gone out of use](bug-stop-exits-0-beside-a-file-out-of-use.md)
- [A stop exited 75 for a deleted database, or for an election that nobody held](bug-stop-waits-for-a-deleted-database.md)
- [A stop with no client waited for its own background calls](bug-stop-waits-for-its-own-upkeep.md)
- [A node that knew it was behind exited 0 with old files](bug-stop-while-catching-up-exits-0.md)
- [After a `ROLLBACK` in doubt, stored SQL got `TRANSACTION_COMMITTED` for good](bug-stored-sql-stays-in-an-abandoned-transaction.md)
- [After an outage, a connection said `TRANSACTION_COMMITTED` of transactions that never ran](bug-stream-stays-in-an-ended-transaction.md)
- [An index was refused for a string that spelt the name of a JSONB column](bug-string-is-taken-for-a-jsonb-column.md)
- [Text that is not UTF-8 was changed without a word](bug-text-that-is-not-utf8-is-changed.md)
- [A time limit that a call had spent waiting was recorded under its key](bug-time-limit-of-a-busy-node-is-recorded.md)
- [A surviving tombstone revoked the tokens of the name's next database](bug-tombstone-revokes-the-next-database.md)
- [An open transaction keeps most of what a busy node lends](bug-transaction-keeps-a-busy-nodes-loans.md)
- [Several open transactions kept most of what a busy node lends](bug-transactions-keep-a-busy-nodes-loans-together.md)
- [With all disks full, a database could be neither read nor deleted, for good](bug-two-followers-without-room.md)
- [Two writers shared the temporary file of `cluster.json`](bug-two-writers-of-the-record.md)
- [Undoing a migration gave a database the export of an earlier one of its name](bug-undo-restores-a-namesake.md)
- [Undoing a migration brought back a database that had been deleted meanwhile](bug-undo-revives-a-deleted-database.md)
- [One tenant kills a node by not reading its refusals](bug-unread-refusals-kill-a-node.md)
- [No rescue ended a wait of the root while its last rescue was unrecorded](bug-unrecorded-rescue-keeps-a-wait.md)
- [A restarted replica can wait unseen for a longer log whose node cannot win](bug-unseen-wait-for-a-longer-log.md)
- [On a slow disk, urgent checkpoints get a tenth of it](bug-urgent-checkpoints-starve.md)
- [The log of a node that waited for a witness grew past its limit](bug-waiting-node-outgrows-its-log.md)
- [A witness that had lost its log vouched for an old disk](bug-witness-without-its-log-vouched.md)
- [A write was proposed on the room of a follower that could not catch up](bug-write-proposed-on-useless-room.md)
- [On XFS, a copy on its way in took space that was promised to others](bug-xfs-takes-promised-space.md)
