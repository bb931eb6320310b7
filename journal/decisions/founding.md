# Founding, joining and the topology

**Problem.** A cluster must be founded once. The same command line must restart a node, and bring back a node
whose disk was emptied, without ever founding a second cluster. And a whole cluster must start cold,
although the list of its nodes is kept in a database that lives on those nodes.

## Founding

A node is *blank* if it has no `cluster.json` and no tenant's replica. A blank node greets the addresses
on its command line. If any has a cluster, it joins that one, provided that a founder is [known there](../bugs/loss14-founders-join-a-strange-cluster.md). Only the first founder by name may found,
when an operator asks, and only when every founder has answered that it is blank.

| Option | Why not |
|---|---|
| Every founder makes its replica of a root with a fixed group id | A wiped founder cannot tell the first time from the second, and would vote again with no memory |
| Found with a majority of the founders | Two wiped nodes of three would found a second cluster while the third is down |
| **One founder, all present, fresh group ids for each attempt** | Chosen. A crash leaves only groups that no topology names, and janitors drop those |

The moment of founding is the sync of the first founder's `cluster.json`. Five processes on tmpfs were
ready 0.5 s after the first started.

A blank node knows only its command line, and that was not enough in two cases. A founder with a new disk
waited for ever once its fellow founders had been retired. And if every founder was blank at once, they founded
again, though nodes that joined later still held the old cluster.

| Option | Why not |
|---|---|
| Tell operators to edit `--init` when founders leave | The same command line is promised to work, and the edit is missed until a disk dies |
| Keep the members' addresses outside the data directory | A node has no other place to write |
| **Members invite the cell mates that are down, and founders listen for a second before they found** | Chosen. The cluster knows the blank node's address, even when the node knows nobody's |

The limit: blank founders that no cell mate can reach in that second cannot be told from new ones, and found a
cluster if they are asked to. The two refuse each other's traffic.

A directory of another cluster is refused when more than half of the seeds say so. "Any seed" was the
first idea, but then one stray node would keep all rightful members from restarting.

### Who says that it is the first day

Founders used to found as soon as all were present and blank. But they are also that when
[their volumes are not mounted](../bugs/founders-without-volumes.md). Seeing nothing is no evidence of a first day, and only a person has any.

| Option | Why not |
|---|---|
| Look for signs of a volume, in `/etc/fstab` and beside the mount point | Built, in 78 lines. Blind in containers and with volumes that are mounted by hand |
| A flag for the first start only | It stays in the unit file, and then it is `--init` again |
| A command that formats each data directory beforehand | Sound, but it must run on every machine, and again for each replaced disk. Scripts would run it at every start |
| A request that the founders remember until all are present | It could act days later, on other processes and other disks |
| **A request that founds while it is open, or fails** | Chosen. It is one step for the whole cluster, and a wiped node still needs none |

Any founder passes the request to the first, so two at once found one cluster and the other gets 409. It keeps trying for two seconds,
since founders that have just started are still listening for invitations. Otherwise a script that waits for `/healthz` and then asks would
get 503 on a healthy first day. It answers once every founder takes requests, so that the next command works at any of them. A first founder that
is paused is greeted before it is asked: a request that lay in its socket would be neither refused nor done.

## One document

Nodes, cells and the places of the root and the shards are one JSON document in the root database,
changed by compare-and-swap on its version. Tables of rows were the plan. But cells split and merge by
rules over all nodes, every node needs all of it cached on disk, and a pure function from document to
document can be tested with random histories (`TestCellsKeepTheirBounds`). Edits that arrive during a
commit share the next one: 100 processes started at once on three CPUs were all ready after 4 s.

Nobody polls the root. The version rides on the reports that cell mates exchange anyway, a node that
adopts a new one visits a random other cell, and whoever is behind pulls from the node that told it.
A node reads the root only if its copy has led it to a wrong place and no peer offers a better one.

A removed node stays in the document, marked. Otherwise "not listed" could mean removed or too new, and
a leader with an old copy would move replicas off a node that had just joined.

## Group ids are random

A counter would sit in one database that every creation passes through, and a rescue could roll it back.
63 random bits collide among a million databases with a chance of 1 in 10⁷.
