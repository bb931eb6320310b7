# What counts as damage

Only a checksum that fails is damage. An I/O error is returned as it is, and intact data that is not understood stops the node.
The log survives damage that it can prove cost nothing: rot in entries below a base, and anything before its last trim record.
A node starts only on a directory in which it knows every name.

**The problem.** Damage has the node give something up, which is right when one disk is at fault. But three other things were called damage,
and each can hit every replica at once. Going back one build, on all three nodes, lost a cluster: a record of a new kind had a good checksum,
and was "malformed". Reading the code showed the other two. Any `EIO`, or a file that was missing for a moment, quarantined a replica. And a
flipped bit in entries that were kept only for a lagging follower cost the node all of its replicas. That can be seven eighths of the log.

## Unknown formats

The rule needs a checksum over whatever names the format. Records and deltas had one. The page hashes' header had none, since the hashes
add up to a version; a flipped bit there would have stopped the node as "a new format". It is now four bytes and their CRC.

A record that is intact and cannot be parsed might be a bug rather than another build. It stops the node all the same: a bug would be on every
node too. The price is that one malformed delta stops the three nodes that hold it, where it used to cost one database.

Writing the test for this found that a snapshot whose last delta could not be parsed had a size of zero. A reader of it never met the error, and
got an empty file.

## Losing part of the log

An unreadable batch might have held a vote. To go on, `Open` has to know that it did not, from something that is still there.

| Option | Covers | Verdict |
|---|---|---|
| A second hash in each batch, of everything but the entries' data, which has its own CRCs | Rot inside an entry, anywhere | Kept |
| Write the trim record as soon as nothing needs a span, and free the files later | Anything before the trim: lost sectors and files too | Kept. Replay could already start at any batch, so a hole is only a later start |
| A digest of every stream's state in each batch, to compare with what replay finds | Any batch that holds nothing needed | Not built. It has to follow each truncation and base on the write path, and still loses a whole batch to one bit |
| Each batch repeats the outline of the one before | Any one batch | Not built: more bytes in every write |

The second hash costs too little to see: a batch of 200 entries on tmpfs took 87, 90 and 96 µs before, and 92, 93 and 94 after. The early
trim moves sleeping groups' records forward sooner, so it waits until the log has grown by 32 times their size.

A model test damages logs that keep 60 segments, and goes on from each one that opens. In 150 seeds 458 were survived, and two mistakes
showed. A lost file in the middle of one large entry passed for rot in that entry; once a base moved back, the next `Open` called the same log
damaged. A lost file is now always a hole. And a read that began before a spill ran on through the segments' copy of the spilled
entries, which nothing checks any more.

What is left: a lost sector after the last trim is damage even if it held nothing of value, and a sector that returns `EIO` keeps the
node from starting until an operator acts. `flotilla salvage` reads around both.

## Chores that fail

Freeing a segment was a rename, a sync of the directory, and then the bookkeeping. One `EMFILE` on opening the directory left the rename done and
unrecorded, and every retry failed on a name that was gone. The step in between is now a state, which whoever changes a name next finishes
first. The simulated disk had hidden this by calling every failure of `SyncDir` a failed sync. A test now fails each call of a log's life in turn. It
also found that a spill whose rename failed left its temporary file until the next start.

## Whose directory it is

A marker file would be simpler than knowing every name. But it can rot or be deleted, and then a sound node does not start; and it says nothing about
files that were added later. So the names are checked, one level down too. `tmp/` and `cluster.json` are names that anybody might use, and count as
the node's only beside a segment, a replica's directory or a record with a good checksum.

## Details that the manual leaves out

These hold for 0.2.0.

### Damage

- A database's file belongs with the files `hashes` and `hot` beside it. One that is restored or edited alone counts as damaged for good.
  One that was only touched, as by a copy or a `chown`, is read whole once, and SIGTERM waits for that.
- Damage to a log's very last write, beyond one bit of a header or of a small write, looks like a torn write. That write is dropped, and its loss is caught like a restore.
