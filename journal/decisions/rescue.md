# A rescue makes a new group

A rescue sets a dead group's replicas aside, founds a new group from the furthest copy, and passes the name on by one compare-and-swap.
A shard of the directory is completed before anybody can ask it, and nothing is listed again later. No rescue ends a node's wait.

**Problem.** A rescue used to make the survivor the only voter of its old group. So a group, and the directory too, went back in time while it
served. Everything else had to allow for that: janitors listed forgotten databases again, every 404 and every list first asked the nodes that had
not finished doing so, two databases of one name were judged by who had a majority, and ending a wait raised a floor under all tokens. Each of four
passes mended some histories and opened others. Eight bugs were open, and all had one of two causes: an old identity was revived, or seeing nothing
was taken for proof.

## What was built

| Step | If it is cut short, or runs twice |
|---|---|
| Ask every node; give the missing disks up | Both can be repeated |
| Set the old group's replicas aside | The name still leads to the old group, which has no majority, and all its copies are sources |
| Rebuild the furthest copy as a file, as `salvage` does, and found a group of one voter from it | The new group is unpublished. Janitors leave it while its predecessor is listed, and destroy it afterwards |
| Swap: the row for a tenant, the topology for a shard, one node's record for the root | One wins. The loser answers "needs no rescue" |
| Publish, read the row again, delete the source | The source stays set aside |

`simulation.TestARescueMayBeCutShortAtAnyCall` loses each call of a rescue of everything in turn, with and without a crash of all survivors, and delivers
it late. `TestRescuesAtOnceMakeOneSuccessor` runs two under writes, at 20 offsets.

## Choices

**One voter, and not three.** An import founds on three nodes. One survivor of three has only itself, and a rescue of 2,000 databases would answer only
after copying them all over the network. So the successor starts on its source's disk, and repair does the rest at its own pace, as it did before.

**Through the set-aside copy, and not in the engine.** Giving a replica a new id in place would copy nothing. But a waiting node's replicas, and those of a
disk that has retired, are only on the shelf, so that path is needed anyway. With one path the engine has no rescue at all. The price is that each file is written
twice, and that a node needs room for two more copies of the four databases that it is working on.

**The source is deleted.** Left aside, a survivor of three would hold everything twice. The successor is that copy byte for byte, on the same disk. Other copies stay,
though some are provably prefixes: they are what is left if the one voter's disk fails.

**A serial, and one comparison.** The plan was to rebuild a shard from all replicas and all remembered deletions, ordering namesakes by a number fixed at creation. But then
a replica whose deletion is no longer remembered still comes back. The number does more: the shard counts the serials that it has given out, so its survivor *knows*
that it has heard of every group up to its count. Only later ones are taken from the nodes. Remembered deletions matter only for the time that the survivor lagged.
Groups from before serials go by their epochs, which each creation raised, and only if the survivor has no serial either.

One case was missed at first: a survivor that saw a rescue draw its serial, and not the swap. A group that names the listed one as its origin is therefore always later.

**A creation reads its row again.** Its nodes hear that it is published after the directory does. A rebuild between the two would not list it, and the client would
be told that it exists. That read is the one cost to ordinary work.

**The root has a chair.** It cannot record its own succession. All rescues that have heard from every node agree on the first by name, which swaps under a lock and writes its
record before it tells anybody. The earlier arbiter forgot its choice in a restart.

**A waiting node is retired, also by the rescue of one database.** The first version refused that if a confirmation would bring the majority back. A script that
rescues `_root` and then each shard, as the guide has it, then stopped at the first step. If the node that serves the call must retire, the call fails and the command repeats it.

**Tokens.** The old rule revoked them for every database, for ever, once the directory had been rescued. A row now remembers the count of such rescues from when its group got the name,
and vouches for its epoch while that stands.

**The repeated COMMIT.** Before a leader says that a transaction changed nothing, it has the directory note where the group's last eight terms began, once for each term. A rescue stops before
the first entry that those rule out, and keeps the copy. [This was once dropped](../bugs/wrong15-repeated-commit-and-rescue.md), since after a fork it could destroy the last copy of an acknowledged write.
Keepers exclude the fork, and the copy is no longer destroyed. Recording the transaction's id was weighed: it needs no terms, but costs a write for each refusal and SQL in the replay.
While the directory has no majority, such a `COMMIT` gets `OUTCOME_UNKNOWN`.

**Fencing** needs nothing of the rescue but the durable refusals that it already asked for. Each comes with the lost disk's newest list of keepers, and the answer warns unless they add up.

## What it costs

Two disks of three were emptied, and `db rescue --all` was run. All nodes shared five CPUs and one disk, on a machine that was busy with other work.
Three runs each, in turn:

| | d1d15c9 | Now |
|---|---|---|
| 1,000 empty databases: the command | 1.0 to 1.3 s | 12.7 to 16.4 s |
| Until status is healthy | 2.3 to 3.5 s | 12.7 to 16.5 s |
| 10 databases of 50 MB: the command | 0.1 to 0.3 s | 0.8 to 3.4 s |
| Until status is healthy | 1.5 to 3.3 s | 1.9 to 4.0 s |
| Creating the 1,000, with a table each | 2.4 to 3.4 s | 3.0 to 4.2 s |

So a rescue takes about 15 ms a database, which is twelve times what it did. A node sets copies aside and purges them one at a time. In two later runs of 15.9 and 17.0 s,
setting aside took 12.1 and 12.8 s, and purging 2.5 and 2.7 s. The survivor made 16 syncs of a directory and 27 of a file for each database. Setting many aside as one set would share those, and is not built.
The last row also has the cost of keepers. At first repair chose every successor's nodes anew, and 3,000 databases were whole 34 s after the command; a successor now goes straight back to its
predecessor's nodes if all of them are there.

## What the random faults found

Two of 400 seeds did not come to rest. In both a database was without a majority after `--all` had answered. That happens if a creation founds its replicas, loses two of them, and is
listed just after the rescue has passed its name. The old test had an excuse that covered this. `--all` now abandons such reservations first.

## What a second reading found

Each has a test that fails without its fix. All but the third, fifth, seventh, eighth and ninth also showed on real processes.

| Fault | Cause | Now |
|---|---|---|
| A rescue of a misspelt name cost every database its majority | Each call began by giving up the keepers that running nodes lacked, even volumes that were only not mounted | That follows every refusal that needs no directory. A removal gives up only the nodes that it names |
| "`_root` needs no rescue", and then nothing else could be | A node that is retiring shows all its replicas and no wait | The rescue waits for its new incarnation |
| A deleted database came back, though every node remembered the deletion | They remembered the successor's id, and a copy of its predecessor was still set aside | A burial names the predecessors too |
| Another cell's clients went on using the old group | Routes never expire, and nodes of other cells are not watched | No call goes to a node that is named as lost, until the engine hears it on a new disk |
| A shard became an empty database, for good | Its split ended while the rescue was replacing it as an heir | The swap checks that it is still an heir |
| A rescue on a disk with no free block waited two minutes | The engine tries to set a replica aside until it can | It is refused at once |
| An acknowledged size limit was lost | Settings came from what the copy had applied, and the file from all that it had logged | Both come from the log |
| A refused `COMMIT` came back after more than eight elections | The start that ruled it out was no longer among those recorded | Entries of a term whose end is unknown are left out, and the copy is kept |
| `--all` advised naming live nodes as lost | They retired together with the node that served it, which was back first | That node retires last |
| The same advice, just after a power cut | A node that is starting held the question until it knew whether it would wait. It counts as down, so the call was given up after 1 s | It answers at once, and is asked again |

Three things were left, and [the guarantees](../../docs/reference/guarantees.md#what-no-rescue-can-know) name them.

- **A fence is a promise that a restore can undo.** With one of the three refusing disks restored, and in reach of the two lost nodes only, those answered in ten seeds of ten.
  Letting no unchecked disk keep for others would not be enough, since the disk that succeeds it has forgotten as well.
- **Deletions are remembered within a bound.** Keeping each for as long as any node has a copy would need a node that was away to say what it holds.
- **The root is not rebuilt from the shards' copies** of the holds and the released migrations, and no rescue reads the backup.

Seven histories were run on five processes with twelve writers, creations and deletions, and two rescues at once. Two or three nodes were killed, paused or cut off
and later returned, beside survivors that waited or were restored. Of about 33,700 acknowledged writes 68 were lost, all in the two histories with a restore, and within about a second of it.
No refused write appeared, and no name was wrong.

## Details that the manual leaves out

These hold for 0.2.0.

### The routes for repairs

These can lose writes, so read [failures](../../docs/reference/failures.md) first. A node that is [out of touch](../../docs/reference/security.md#a-node-that-is-out-of-touch) takes a confirmation or a rescue only from the commands, with `--secret-file`.

| Request | Does |
|---|---|
| `POST /v1/nodes/{name}/confirm` | Says that its disk is its latest, which ends a [wait for a witness](../../docs/guides/recover.md#when-a-node-waits-for-a-witness). A copied directory needs `?accept_data_loss=true` |
| `POST /v1/cluster/confirm` | The same for every node that waits at its start: `{"nodes":[NAME]}` |
| `POST /v1/databases/{name}/rescue` `{"node","lost":[NAME],"lost_are_off","without_backup","without_damaged","keep_tokens"}` | Remakes the database, with a new id. The fields are optional, and mean what the flags do. If the node that is asked must first set its own replicas aside, it answers `OUTCOME_UNKNOWN` and restarts: ask again |
| `POST /v1/rescue` `{"after","lost","lost_are_off","without_backup","without_damaged","keep_tokens"}` | The same for every database without a majority, a page at a time: `{"databases":[{"name","node","error"}],"checked","next"}`. Pass `next` as `after` until it is empty. The first page has the system databases, and is the last if they cannot be rescued |
| `GET /v1/set-aside` | `{"copies":[{"name","node","id","reason","size","since"}],"silent":[NAME]}`; `silent` are the nodes that did not answer |
| `DELETE /v1/set-aside/{node}/{id}` | Deletes that copy for good |

A rescue or removal gets 409 without `lost_are_off` if it can foresee that lost nodes [cannot be fenced](../../docs/reference/guarantees.md#what-no-rescue-can-know). Otherwise a `"warning"` in its last answer names those that could not be.
