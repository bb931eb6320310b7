# What counts as proof, and rescuing without it

A replica is destroyed only on its own group's word, and is otherwise set aside.
The directory keeps each group's tombstone, so that a node that was away still gets that word.
A rescue or removal goes by what nodes answer; a silent node must be named as lost by the operator.

**Problem.** Three experiments on real processes each ended with the good copies gone or condemned.

- A rescue asked at a cut-off node succeeded beside a live majority, because five seconds without a leader was
  all that it asked for. When the cut healed, both good replicas were deleted.
- A shard of the directory was rescued from a replica that had missed a delete and re-import. The janitors saw a row
  that named another group, and deleted all three files of healthy databases.
- `node remove` asked the dead node's live cell mates what depended on it. With the whole cell down nobody objected,
  and the machines, on their return, told the operator to empty them.

All three take an absence for a fact: no answer, no row, no objection.

## A deleted database on a node that was away

This is the common case that the directory's rows were trusted for, and it must still need no operator.

| Option | Why not |
|---|---|
| Trust the rows until a shard is first rescued | After one rescue, every later deletion leaves copies to purge by hand. And the mark has to be in place before the rescued shard first answers |
| Keep a tombstoned replica until every member has seen it | A dead node holds up the space on the live ones |
| Keep the last tombstone in the name's row | A name can be deleted and used again several times while a node is away |
| **A row for each deletion, with the group's tombstone** | Chosen. A rescue can lose such a row but cannot invent one. It costs a small row, since [bounded](stuck-groups.md) |

The row holds the whole configuration, because a tombstone is no proof against a replica that a rescue had dropped
before. Nor is one that the *lost* majority committed proof against the survivor, though it lists the survivor as a member.

## A creation that failed

Its replicas look just like those of a creation that a rescued shard has forgotten. Setting them all aside would
leave work for an operator after every crash during an import. So the replicas decide: a creation now answers 201 only
once two of the three have durably heard that it succeeded, and a group is destroyed only if two say that they never did.
The two majorities overlap, and either can do without one node.

## Two groups with one name

This section and the next describe the first design. [A rescue now makes a new group](rescue.md).

After a shard's rescue a row may name a deleted database while its successor is healthy. Or it may name a new one,
created in the moment when the name looked free. Comparing times of birth would let a clock decide, so the rule uses
what the groups can do: one with a majority keeps its row, and the other is set aside. A group takes the row over only
if the listed one can never have a majority again, and was listed before the rescue. Anything else waits.

## Rescue

Waiting for an election to fail took 5 s a database, and proved nothing. A rescue now asks every node once what it holds, for
1,000 names at a time, and wakes nothing that has a majority. Only a majority that includes damaged replicas is still put to the test.

With 6,000 databases of 20 KB, and all processes sharing four CPUs and one disk (one run each):

| Loss | Rescued | `--all` took |
|---|---|---|
| Two disks of three, their nodes restarted empty | 6,000, and the 5 system databases | 6.8 s; all had three replicas 4 s later |
| Three nodes of five, named as lost | 3,441, and the 5. Another 679 had no replica left | 1.5 s |

The missing identities are disowned before any replica takes over: at once at the nodes that answer, and through the
topology for those that are away and for the lost nodes themselves. A cell that was lost whole hears no objection from its mates,
so a starting node also greets three nodes of other cells.

Reading the code for this turned up three more ways to lose a database, none of which a test had met:

- Nodes adopt the topology with the highest version, which can be that of the *lost* root. So a rescue leaps the version.
- A hint replaced only an older one, by log index, and a rescue goes back in the log. The directory would have pointed at the
  lost nodes for good. Hints are now ordered by rescues first.
- A shard with no replica left kept its names out of reach for ever, however healthy their databases. It now starts empty.

At first, two operators who rescued one database from different survivors in the same instant both succeeded. Having each
set the other's copy aside would exclude that, but could leave no copy in service. Instead both ask the first node, by name, that has a
copy, and it remembers the choice for two minutes. It forgets if it restarts between the two questions.

## Details that the manual leaves out

These hold for 0.2.0.

### What a node does with a copy in doubt

| When | The node |
|---|---|
| It starts on an empty directory | Joins under a new identity. Its old replicas stay members until new ones have caught up, and go on if the volume returns |
| Its volume is mounted over the directory that it runs on | Exits 1 before it writes there |
| It was restored, has a damaged log, or was named as lost | Sets all its replicas aside, with their log |
| A replica's log entries are damaged, its history may differ, or a rescue or removal left it behind | Sets that one aside |
| It finds a file that its log does not know | Sets it aside, and takes it back if the right log returns |
| A file is damaged | Keeps it until a majority with sound files has gone further |
| It finds another node's log, or is given another secret than its directory had | Exits 1, and changes nothing |
| Its data is from a build that it does not understand | Exits 65, and changes nothing |
| A peer sends what it does not understand | Takes that peer for down, and says so in status |
