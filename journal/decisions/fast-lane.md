# One lane for SQL, and what leaves it

**Problem.** A node has one CPU. Postings take some 50 µs and want to run back to back, but any call
may turn out to take seconds, and nobody can tell beforehand.

**The lane** is one worker. Each round it gives every ready database a turn of up to 1 ms, which
ends in one delta and one commit.

**Reads leave by starting again.** After 100,000 instructions a call that has not written is
stopped, and run afresh on a snapshot and a thread of its own. That wastes a few milliseconds, and
frees its database for writes. If it writes after all, it goes back to the lane.

**Writes leave by staying.** They cannot start again, so the lane moves instead: a round that finds
the worker in the same turn as the last round did starts a new worker. This is watched from outside,
because a commit or a single function never reaches the progress handler.

A turn that must wait for the disk leaves in the same way, at once: see [little-memory.md](little-memory.md).

A thread is lowered (nice 10 for writes, 19 for reads) after 5 ms of *processor* time. The first
version used 20 ms on the wall, which would also starve a posting that had only been waiting.

## Refusing

The first rule refused a database's second queued call whenever turns began over 80 ms late. So any
hitch refused postings that would have been done in time. Now the lane must have been behind for
400 ms, and then refuses by each database's expected wait, so the busiest go first.

One node with 80 busy databases at 4,000/s, files in memory, one run each. The worst 10 s p99 of the
other firms, where "refused" means that over 1% were:

| Beside | First rule | Now |
|---|---|---|
| A firm that offers 8,000/s | refused | 98 ms |
| 50 MB transactions | 165 ms | 111 ms |
| 200 MB imports | refused | 109 ms |
| Reports of about 6 s | 30 ms; 21 ms for their own database | not run again |
| Index builds | 59 ms | not run again |
| VACUUM | 56 ms | not run again |

The columns differ in more than the rule: in the first the generator shared the node's CPU, and the
databases were smaller. Offered 20,000/s, the node acknowledged 10,968/s, against 11,776/s when
offered 12,000, and refused the rest within 62 ms (p99).

## Waiting for a transaction

Writers first waited in order of arrival. A `BEGIN` whose client has given up still gets the
database, and holds it until it times out, so once the wait passed the clients' patience it stayed
there. Counting the wait as idle time cut each such hold to about half a second, and was not enough
at two `BEGIN`s a second. Now calls that close their stream go first, and for 2.5 s after a timeout
the rest go newest first. Newest first for as long as anyone waits was rejected: on a busy database
it would starve the oldest.

**Limits.** Reads wait behind their own database's long write, because the head belongs to one
thread at a time. A call that ends an interactive read-only transaction cannot run further
statements, since its snapshot is stale by then; they fail with `NOT_APPLIED`.
