# Journal

Why Flotilla is built as it is. An entry speaks of the code as it was then; [docs/](../docs) says what holds now.
The testers, fixers and reviewers that entries name were language models, so their verdicts are model-labelled.
Most of the commits that led from 0.1.0 (8c37632c) to 0.2.0 were squashed into one, so a hash that git does not know names a build between those two.

These are the key decisions, each as its problem, its choice and its price. All entries are in [decisions/](decisions/README.md), [measurements/](measurements/README.md) and [bugs/](bugs/README.md).

**[One log for all groups](decisions/shared-log.md).** Thousands of Raft groups cannot each sync a disk.
They share one write and one sync a round, and each batch's header proves that all before it was synced.
Damage to that log, outside an entry's data, costs the node all its replicas.

**[Replicate pages, not SQL](decisions/page-deltas.md).** SQL run three times costs three times, and need not agree.
The leader runs it once, and sends the bytes that changed, with their hashes.
Replicas are identical, but a write costs by the pages that it touches.

**[Elections without ticks](decisions/elections.md).** Ticking 3,600 idle replicas took 13 to 15% of a CPU.
Nodes watch nodes, and a follower believes in its leader while that node is well.
The engine has to do the job of Raft's lease itself.

**[Checkpoints into a hot file](decisions/hot-file.md).** Writing pages in place asked 9,400 operations a second of a disk that does 3,000.
A checkpoint writes the changing pages side by side, and one rename puts them in force.
A database is a plain SQLite file only once that is folded back.

**[Keepers](decisions/keepers.md).** Guessing from timing whether a disk was old served stale reads in 7 of 12 restores.
A promise counts only once other disks have its position, and a start must hear from enough of them.
A restart just as another machine dies needs an operator among three nodes, and among more [if several restart](decisions/keepers-that-start-together.md).

**[A rescue makes a new group](decisions/rescue.md).** Reviving an old group took it back in time, and left eight bugs open.
The furthest copy founds a new group, and one compare-and-swap passes the name on.
The database gets a new id, and is copied on the way.

**[One polled loop](decisions/polled-loop.md) and [turns in bursts](decisions/bursts.md).** Six goroutines handed each call on, and each ran in cold code.
The rounds serve the sockets, and from 84% of the CPU busy databases run together.
Bursts raise the median, so a node with CPU to spare does without them.

**[One copy of each page](decisions/one-copy.md), [outside the heap](decisions/off-heap.md).** Copies took 40 of a turn's 114 µs, and the collector was in 51 of 55 bad seconds.
SQLite borrows the leader's frames, which live in an arena.
Their owners must free them by hand, which the simulator checks.

**[A call outlives its leader](decisions/receipts.md).** Each kill left about a hundred calls without a key in doubt.
A write's entry carries a receipt, and the forwarding node asks the next leader for it.
Receipts live in memory, so a second failure can still leave the outcome unknown.

**[Repair by pages](decisions/repair-by-pages.md).** A node that was away for 90 s copied 3.7 GB, of which 31% differed.
Any replica sends just the pages whose hashes differ.
The hashes go first, and are 0.2% of the file.

**[One upload a node](decisions/backup.md).** A backup for each database would make up to 1,200 requests a second.
Each node uploads one pack every five seconds, and the bucket's listing is the only index.
Each change is uploaded a second time, to be filed under its database.

**[Cells that stand alone](decisions/cells-alone.md).** Links and creations grew with the cluster, and one cell's loss hid half of another's databases.
A name's hash chooses its cell, which holds both its replicas and its row of the directory.
A call that arrives in another cell costs a hop, and [at a hundred machines](measurements/a-hundred-machines.md) much of the rate.
