# Decisions

One file for each: the problem, every option with its numbers, and what failed.

**Replication and storage**

- [archive-record.md](archive-record.md): the archive says how far it is whole.
- [three-rules-for-two-restores.md](three-rules-for-two-restores.md): three rules against two restored disks, and why none was taken.
- [one-live-writer.md](one-live-writer.md): a beat keeps a clone out of its original's archive.
- [shared-log.md](shared-log.md): one log for all groups, and telling a torn tail from damage.
- [steady-replicas.md](steady-replicas.md): appending and committing without a `RawNode`.
- [damage.md](damage.md): what counts as damage, and what the log can lose and go on.
- [salvage.md](salvage.md): plain files from whatever is left.
- [backup.md](backup.md): one upload a node, and the bucket's listing as the only index.
- [bucket-requests.md](bucket-requests.md): watching costs no request, idle nodes look seldom, and a regrouping is spread.
- [backup-beside-the-load.md](backup-beside-the-load.md): what fell due in lumps at 30,000 writes a second, and how each was spread.
- [lives-of-a-name.md](lives-of-a-name.md): which database had a name when, and how a deletion is saved.
- [backup-reserve.md](backup-reserve.md): a second holder for what is not saved.
- [restore-in-place.md](restore-in-place.md): a restore is one write, and needs no fence.
- [page-deltas.md](page-deltas.md): diffing, hashing and flushing pages.
- [lazy-files.md](lazy-files.md): when a database's file is written, and trusted again after a crash.
- [hot-file.md](hot-file.md): checkpoints that write the changing pages side by side, and deltas that copy.
- [kept-pages.md](kept-pages.md): leaders and heirs keep their hot pages, checkpoints without a plan, and one budget of memory.
- [disk-budget.md](disk-budget.md): pacing a disk whose limits are unknown, cold starts and slow disks.
- [elections.md](elections.md): finding a dead leader without ticking its followers.
- [failover.md](failover.md): what a dead node, a cut link or a bad disk cost under load, and why.
- [recovery.md](recovery.md): why a replica that is behind catches up outside Raft.
- [returning.md](returning.md): pacing a node's return, restart and rebuilding under load.
- [identity.md](identity.md): noticing a disk that went back in time.
- [keepers.md](keepers.md): why a promise counts only once other disks have its position, which replaced that guess.
- [keepers-that-start-together.md](keepers-that-start-together.md): why a power loss that one machine does not survive needs an operator.
- [hearsay.md](hearsay.md): what a keeper that starts is told of the others, and which two restores still look like a restart.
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
- [early-heirs.md](early-heirs.md): heirs that are warm from the first seconds of a load, and through a node's return.
- [first-second.md](first-second.md): noticing a death, a silence or a starved node, refusing without a majority, and the order of a takeover.
- [failover-on-short-cores.md](failover-on-short-cores.md): where a takeover's time goes when the cores are short.
- [returning-under-load.md](returning-under-load.md): slow disks, long absences, empty nodes and overload at month end.
- [refilling-at-peak.md](refilling-at-peak.md): a refill on cores that are short, and how long a node is spared.
- [catching-up.md](catching-up.md): one pass over the log for all groups, refills, and leaders that go back by invitation.
- [spare-pace.md](spare-pace.md): copies, replays and the search for rot go as fast as what is spare.

**SQL**

- [migrations-by-effect.md](migrations-by-effect.md): judging undo halves and second runs by what the statements do.
- [feed-at-its-limits.md](feed-at-its-limits.md): the feed and its consumers beside silence, full disks and large tenants.
- [migration-rules.md](migration-rules.md): what a migration does to foreign keys.
- [sqlite-binding.md](sqlite-binding.md): getting SQLite into the binary, and the traps in its sandbox.
- [sqlite-version.md](sqlite-version.md): which release has the fewest faults, and repairing what another wrote.
- [change-feed.md](change-feed.md): each commit's rows, stored with the commit, and following a fleet without waking it.
- [erasure.md](erasure.md): keeping deleted rows out of reads and exports.
- [counters.md](counters.md): `changes()` for each stream, through SQLite's public interface.
- [changing-tables.md](changing-tables.md): `ALTER COLUMN`, and the rows that drizzle-kit lost.
- [schema-limits.md](schema-limits.md): no statement may leave a database that cannot be opened.
- [imports.md](imports.md): telling damage from what ordinary SQL leaves behind.
- [fast-lane.md](fast-lane.md): one worker for short calls, and how long ones leave it.
- [long-writes-take-turns.md](long-writes-take-turns.md): sharing a CPU so that some long writes finish.
- [long-reads.md](long-reads.md): sharing what is left of the CPU among reports, and where they run.
- [idempotency-keys.md](idempotency-keys.md): keys that survive exactly what their writes survive.
- [spent-keys.md](spent-keys.md): three layouts for a day of keys on disk.
- [keys-on-streams-and-transactions.md](keys-on-streams-and-transactions.md): repeating a write on a stream, and a transaction that commits at most once.
- [keys-and-scheduling-as-parts.md](keys-and-scheduling-as-parts.md): a package for each, and what that cost.
- [one-outcome.md](one-outcome.md): recording errors and commits, so that no retry is misled.
- [migrations.md](migrations.md): reaching every database once, and missing none.
- [migration-tools.md](migration-tools.md): applying other tools' files as they do.
- [unknown-past.md](unknown-past.md): databases whose migrations the cluster cannot account for.
- [moving-in.md](moving-in.md): databases that have had migrations elsewhere.
- [options.md](options.md): one table of what each administrative route takes.
- [late-requests.md](late-requests.md): a deletion that outlives its database, and a write that outlives its token.
- [upkeep-by-what-is-spare.md](upkeep-by-what-is-spare.md): the pace of migrations, creations, deletions and imports.
- [undoing-migrations.md](undoing-migrations.md): withdrawing and holding, and what one transaction cannot honour.
- [large-writes.md](large-writes.md): writes and results that are larger than memory.
- [see-and-stop.md](see-and-stop.md): counting, ranking, cancelling and suspending a tenant's work.

**Clients**

- [key-stands-for-all-of-its-work.md](key-stands-for-all-of-its-work.md): what a key covers, and what our clients refuse.
- [front-door.md](front-door.md): why the commonest request bypasses `net/http`.
- [decoding-calls.md](decoding-calls.md): recognising a call's shape instead of parsing it.
- [cold-routes.md](cold-routes.md): finding a first call's leader in one round trip, and never an earlier group's.
- [forwarding.md](forwarding.md): telling a slow call from a lost one.
- [go-client.md](go-client.md): a client that applies every write once, and what it gains over the stock one.
- [js-and-python-clients.md](js-and-python-clients.md): the same for TypeScript and Python, their times and outside suites, and the stateless APIs.
- [retry-budget.md](retry-budget.md): when a client waits out an overload, and when it gives up early.
- [stock-clients.md](stock-clients.md): what is guessed about stock clients, and how our own are spared it.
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

- [judging-tokens.md](judging-tokens.md): one judge of a token, as its act takes effect.
- [service-token.md](service-token.md): one token for the SQL of many databases.
- [founding.md](founding.md): one command line that founds, restarts and rejoins.
- [status.md](status.md): accounting for every database without waking one, and room for repair.
- [disk-space.md](disk-space.md): counting what a disk has been promised, and who may use the reserve.
- [refusing-on-full-disks.md](refusing-on-full-disks.md): which writes a full disk refuses without running them.
- [directory.md](directory.md): names, and creates and deletes that survive a crash.
- [proof.md](proof.md): what may be destroyed, rescued or removed, and on whose word.
- [rescue.md](rescue.md): why a rescue makes a new group, and a directory is rebuilt once.
- [release-build.md](release-build.md): a static binary, the gates that were dropped, and containers.
- [cluster-version.md](cluster-version.md): upgrades that can be undone until an operator says otherwise.
- [balancing.md](balancing.md): repair and balance without a planner.
- [cells.md](cells.md): how nodes are grouped, and what broke at each size.
- [cells-alone.md](cells-alone.md): a name's hash decides its cell, and how a cell splits without moving.
- [cluster-parts.md](cluster-parts.md): the control plane as parts, and its simulation.
- [administrative-crowds.md](administrative-crowds.md): why administrative calls take turns.
- [what-a-rescue-can-know.md](what-a-rescue-can-know.md): a rescue keeps whatever a remaining disk or the backup knows.
- [restarts-under-load.md](restarts-under-load.md): restarts and take-overs at month end.
- [zones.md](zones.md): cells that mend their own zones.
- [relief.md](relief.md): relieving a full or hot cell.
- [thousand-nodes.md](thousand-nodes.md): a thousand simulated nodes that cost no more each than fifty.
- [a-million-databases.md](a-million-databases.md): dormant replicas, and what still grows.

**Speed**

- [speed.md](speed.md): where the whole system's time went, and what won it back.
- [quiet-nodes.md](quiet-nodes.md): preparing the log, syncing by the budget, and short rounds with bursts.
- [late-pace.md](late-pace.md): a pace that waits later and less, and a busy node that took itself for idle.
- [cell-pace.md](cell-pace.md): a write's stages on robbed nodes, short rounds on a full one, and why the cell has no common pace.
- [even-checkpoints.md](even-checkpoints.md): a share of the CPU for the work on files.
- [sleeping-pages.md](sleeping-pages.md): a sleeping database keeps its hot pages, and the least that a start must read.
- [cold-starts.md](cold-starts.md): the full rate meets sleeping databases, and the disk's limit on that.
- [one-admission.md](one-admission.md): the one function that admits a call, and what a node may spend on refusing.
- [overload.md](overload.md): what a refusal costs, and why a quicker one gets less done.
- [rounds.md](rounds.md): pacing by the spare CPU, quick transactions, several workers, and no single loop.
- [open-databases.md](open-databases.md): thousands of active databases, bounded by memory.
- [tail-latency.md](tail-latency.md): why p99 was missed with CPU to spare.
- [collector.md](collector.md): recycling calls and entries, for fewer garbage collections.
- [sharing-the-disk.md](sharing-the-disk.md): keeping checkpoints, the kernel and a restart out of the log's way.
- [charging-memory.md](charging-memory.md): charging rows and messages whose size is not known ahead.
- [little-memory.md](little-memory.md): data that does not fit the page cache.
- [vacuum.md](vacuum.md): the copies that a VACUUM held, and which could go.
- [cold-memory.md](cold-memory.md): prefetching, and one copy of each page.
- [dropped-prefetches.md](dropped-prefetches.md): a processor drops prefetches, so cold pages are read through.
- [timer-slack.md](timer-slack.md): the Go runtime's monitor thread on one CPU.
- [benchmark.md](benchmark.md): a generator that does not flatter, and an audit that scales.
- [benchmark-shapes.md](benchmark-shapes.md): checking transactions and reports under load.
- [reference-nodes.md](reference-nodes.md): a cloud's disk and a small machine's memory, on one large machine.
- [polled-loop.md](polled-loop.md): one polled loop.
- [many-cpus.md](many-cpus.md): what a node of many CPUs keeps off its rounds.
- [connection-storms.md](connection-storms.md): clients that open connections all at once.
- [bursts.md](bursts.md): turns in bursts.
- [off-heap.md](off-heap.md): deltas and pages outside the heap.
- [one-copy.md](one-copy.md): one copy of each page.
- [shared-transactions.md](shared-transactions.md): the writes of a batch in one call into C, and those of a turn in one transaction.
- [templates.md](templates.md): sending the form of forwarded calls once.
- [what-changed.md](what-changed.md): the loop's work follows what changed.
- [slow-disk-and-overload.md](slow-disk-and-overload.md): one slow disk, and three times the load.

**Testing**

- [eased-tests.md](eased-tests.md): which changed tests are as strict as their promises need.
- [simulator.md](simulator.md): a whole cluster from one seed.
- [fault-tests.md](fault-tests.md): real processes under load while things fail.
- [ci.md](ci.md): how `make test` runs side by side, and what bounds it.

**The source**

- [names-and-parts.md](names-and-parts.md): the large types that were split, and the old and new words.
