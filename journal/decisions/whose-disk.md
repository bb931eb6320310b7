# Whose disk is this, and is it the real one?

A data directory is a witness of its own log, and a starting node touches no file until it is admitted.
It is bound to one node, one cluster and one secret.
Where a node cannot know that its disk is the real one, no database is made to depend on two such nodes, and nothing is decided for the operator.

**The problem.** [Half a directory](half-a-directory.md) and [self-repair](self-repair.md) left a list of known ways to lose or expose data.
Each was turned into a test, and failed as described here.

## An old log

With all three logs one write old, the simulator lost an acknowledged write or read a stale one in 10 seeds of 10. No file had had a
checkpoint since, so none could object. With one old log and witnesses a second away, the node changed or deleted a file in 10 of 10,
among them the staged file of a database that had just been imported.

| Option | Verdict |
|---|---|
| **No work on files until admission** | Chosen, and enough where a peer objects. Replay after a crash starts up to 1.5 s later if a peer is down |
| Read every file's checkpoint before voting | Thousands of reads at each start, and blind to a log that is less than a checkpoint old |
| Set every complete staged file aside | Work for an operator after ordinary crashes |
| **A file beside the log with its standing** | Chosen. It is the peers' protocol with the directory as one more witness |

The file is overwritten at most every 100 ms, off the path of a write, and never synced: an old one accuses nobody. It remembers
several incarnations, because the node retires on the old log, and the same old log may be put back again.

## A second founding

Blank founders that reach no other member cannot tell their first day from a day without volumes. A separate step to found a cluster
would settle it, but the same command line has to found, restart and rebuild.

The first idea was that the older cluster wins. But a cluster is also founded again on purpose, to restore from exports, and then one
old disk would stop it. So neither wins by age. What was missing was noise: the real node exited, and the empty cluster showed only a node
that was down. And once most volumes were back, the nodes that had been overlooked ran on as another cluster at the same addresses.
Now `status` names the other cluster, and a node stops when most of its cell has gone over to one.

## Two volumes that are not mounted

New databases go to the emptiest nodes, so the very first went to both directories under the mount points.

| Option | Verdict |
|---|---|
| Give a node on a new disk nothing until an operator says so | An emptied disk has to be rebuilt with no operator |
| Keep any two nodes that ever changed disks apart | After enough replacements no placement is left |
| **Keep them apart while some database still has the old disk as a member** | Chosen. Two nodes that lose their volumes together leave databases without a majority, and those hold the rule in place until the volumes return or are given up |

## A forgotten name

Creations asked all nodes about the name for ten minutes after a rescue of the directory, and passed over those that were down. Time
proves nothing, and asking for ever costs each node a scan of its replicas for each creation. So the topology lists the nodes that
have yet to find all their databases in the directory, and only those are asked.

## Not mended

Nodes that were named as lost, and return together out of everyone's reach, see exactly what a majority sees after a power cut that
the others did not survive. A rule that stopped the first would stop the second.

## Details that the manual leaves out

These hold for 0.2.0.

### When a volume was not mounted

Mounting the volume over such a *stand-in* loses the stand-in, like any other disk. So if several nodes have one, give them their volumes back one at a time, and wait for a healthy status after each.
Otherwise a database on two of them has no majority until you unmount a volume again, or rescue it.

If all founders start without their volumes, they wait. Do not run `flotilla cluster init`: it would found a second, empty cluster, which never exchanges data with the first.
If that has happened, stop them all, mount the volumes, and start again. What the second cluster was given stays under the mount points, where you can [salvage](../../docs/guides/recover.md#salvage) it.
