# Limits that break no promise

The documents state many limits. Each that takes a promise back is a bug, and is among the
[known issues](../../README.md#known-issues) until it is fixed. These look as if they might, and do not. They were judged by reading,
unless a row says otherwise.

| The limit | Why it is no breach |
|---|---|
| Two nodes of five are a minority of the cluster, but losing them stops some databases | Every promise is about one database and its three replicas. Those that lose two are refused, and lose nothing once either disk is back |
| A deleted or moved replica's snapshots can keep its room on a full disk, and are ended if they do for five minutes | Either bound alone would let one tenant stop all others' writes, or let a move end every large report. [The lease](../bugs/full-disk-ends-snapshots-of-a-large-removed-replica.md) |
| Mounting the volumes of two nodes over the directories that stood in for them can cost a database its majority | That takes two of its three disks away at once, and the promise is for one. The database is refused and not served stale, and the directories are still under the mount points. A node cannot refuse to start on an empty directory, since that is also how a lost disk is replaced |
| A rescue loses the writes that only the lost replicas had, and a survivor does not know the nodes that joined later | A majority of disks is gone, which no promise outlasts. It takes `--accept-data-loss`, and Flotilla never does it by itself |
| One huge transaction, and spills, pass `--log-limit` | The limit is promised with these two exceptions. Under a limit of 16 MiB, which keeps 1 MiB for writes under way, one writer of 3 MB at a time took it to 17.5 MiB and four of 9 MB to 28.5 MiB; it was back within the limit when they had finished. The other choice is to drop entries that may have been acknowledged |
| A follower without room can keep its database from being read for ten seconds | Then it skips those writes, and reads go on with no operator. A failure may cost time |
| A writer waits up to 15 s behind an open transaction | That is the promised queue for a database's one write lock, and neither overload nor an election. The wait ends in `NOT_APPLIED` |
| A key works only on a call that opens and closes its own stream | Elsewhere the call is refused, so nobody relies on a key that does nothing |
| A result over 32 MiB fails, and a large one may be dropped with `OUTCOME_UNKNOWN` | Both are stated bounds, and both answers are true |
| While the root's cell is down, no node joins or leaves | A cell is promised to serve, create, delete and repair its own databases. The list of nodes is the whole cluster's |
| A long read that has begun runs to its end after its token is revoked | A revocation stops new calls, and commits. That call was admitted before it |
| A read-only token can use up its own database's time, and several hostile tenants can fill a node's budget for large calls | The promise is that everything has a bound and that the rest is refused, not that any tenant gets a share. Where a bound is missing, that is a known issue |
| Status can say "Healthy" just after a write was refused for lack of room | A write is refused if it does not fit beside all that is promised at that moment, and some of that room comes back. A disk counts as full before small writes stop fitting. Of 18 runs that filled three disks, two came to say "Healthy", and after each of those 14 verdicts every database took a write. [Fixed since](../bugs/healthy-after-a-refusal-for-room.md) |
| A restarted node may wait for one that is down, though a majority is up | It may be on an old disk, and is promised not to vote then. Status names the wait, and `flotilla node confirm` ends it. [The cases](../decisions/keepers.md). Among five nodes it takes two failures |
| With one node down and a second full, a database may take no write until either is mended | Two of its three replicas cannot take it. It is refused, and loses nothing. That reads can stop too is a [known issue](../bugs/full-follower-waits-for-an-absent-one.md) |
| Within a user's or a group's quota, a node has no reserve | What is promised goes by the room on the disk, as its file system shows it. A quota that is used up [counts as a full disk](../bugs/quota-ends-the-node.md), like space that another program has taken. No real quota was tried |
| A removal or a purge [does not notice](../bugs/removal-trusts-a-lagging-majority.md) that both remaining files have rotted, and a removal does not wait for Flotilla's own databases to be level | Harm takes a second fault, on a replica that remains, and the promise is for one. A removed node deletes nothing, and `flotilla db verify` finds such rot beforehand |
| A lone `COMMIT` after a call that never arrived commits without that call's statements | It commits what the transaction has. [No node can know of the rest](../bugs/wrong2-lone-commit-after-a-lost-call.md), and `ROLLBACK` asks safely |
| After a `ROLLBACK` that was refused, `COMMIT` still speaks of that transaction if the call that was to begin the next one never arrived, or [found no room](../bugs/busy-node-refuses-without-the-baton.md) and was too long to tell from a question | A stream cannot be asked about a transaction that was sent whole, nor go on with one whose `BEGIN` failed, and the guide says so. Tried: a batch of `BEGIN`, 1,000 inserts and `COMMIT` got `OUTCOME_UNKNOWN` and did not run, and a lone `COMMIT` then succeeded, for the earlier transaction |
| A column's name that is not UTF-8 is shown with U+FFFD | Only an imported schema can have one. Its values are right, and [one that is not UTF-8 fails its statement](../bugs/text-that-is-not-utf8-is-changed.md). No request can spell that name, so an error would leave no plain way to read its table |
| A socket stays open until its next check after its token is revoked | It runs no SQL meanwhile |
| Idle WebSockets with good tokens can fill a node, and never make room | The promise is a bound, past which connections wait to be accepted. One database gets a third of it, and a socket that is closed would lose its streams. Tried under TLS: with 500 sockets in 500 places a newcomer waited, and another was served once one had left |
| `PRAGMA integrity_check` can fail on a `CHECK`, or on a `STRICT` virtual column's type, that held only while a value came straight from `json()`, or on a `CHECK` with an unknown collation | What is promised is SQLite's own answers, and a plain file that it opens. Stock SQLite 3.40 takes all three and fails alike; libSQL's engine (3.45.1) does with the first two, and refuses the third. No stored value is lost and no index is wrong; reading that virtual column, or writing the table with that collation, gives an error. Such databases were vacuumed, exported, imported and salvaged |
| `PRAGMA max_page_count` gives 4294967294 beside an open write transaction, or after a long read | As in SQLite, it is a setting of the connection, and those that only read have no limit. What is promised is that `max_size` caps the database. That was tried: a write after a long read gets `SQLITE_FULL` like any other |
| With foreign keys off, `ALTER COLUMN` can leave orphans | So can any statement, in SQLite too |
| The id of a free name can get 409 after 50,000 other names of its shard were freed | The request changes nothing, and works with a new id |
| The checksums are 64 bits wide, data at rest is not encrypted, and an admin token cannot be revoked | Nothing more is promised: nodes may fail but do not lie, and whoever has a disk or the secret is trusted |
| 15,000 writes a second were missed on rented machines, and no cluster of 1,000 has run | These are misses of speed and size, with no wrong answer. [The manual](../../docs/performance.md) has the current ones |
