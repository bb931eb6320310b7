# Counting what a disk has been promised

A node books disk space when it promises it, not when it writes it, and a write is proposed only if its leader and a majority have room.
Ordinary writes go on credit that every frame carries; a larger one asks the followers first.
The reserve is divided: tenants' growth stops first, then their writes in place, and the cluster's own databases last.

## The problem

A node looked at its free space every 200 ms, took off the bytes of the deltas that it had in memory, and refused all writes below a
reserve. Two things were wrong with that.

A delta's size says little about the space that it needs. A hundred megabytes of `zeroblob` are a few bytes for each page. On disks with 246 MiB
free, four such writes were acknowledged. Checkpoints then failed in a loop, and after a restart the rows could not be read.

And the reserve stopped every database, including the directory and the root. Deleting a database and adding a node are writes to those, so
the two remedies in the runbook did not work.

## Options

Only the first was measured. The others were rejected by argument.

- **Count pending bytes**, as before. See above.
- **Allocate the file's growth before logging it.** It is exact, even against other programs, but puts a call that can wait for the file
  system's journal before the acknowledgement of every write that adds a page.
- **Let followers refuse, and nothing else.** An entry that is proposed cannot be taken back. Its group then commits nothing, not even
  its own deletion, and its client gets `OUTCOME_UNKNOWN`. The refusal has to come before the proposal.
- **Tell leaders each follower's free space.** Three leaders would each promise the same 100 MB.
- **Credit, and asking beyond it.** Chosen. A node offers each peer an eighth of what it has above half of its reserve, so all the others
  of a cell can use theirs at once. A write beyond the credit costs one more round trip, in which the followers hold the space.
- **Count the log at its limit.** Simple, but the log gives its space back when the disk is short, so small disks would refuse writes
  with twice their reserve free. It is counted as it grows instead. Placement, which plans further ahead, does count the limit.

## Details that matter

- A promise ends only when a measurement that *began* after the write has finished. Otherwise the space is in neither figure for a moment.
  The price is that it is in both for a moment: of four writes of 100 MB onto 246 MiB, sent without a pause, the first and third were
  acknowledged, although the second would have fitted too. Measuring sooner did not help, since the second arrived while the first was
  being flushed. Now a flush reports its progress, and the first two are acknowledged.
- After a restart, sizes are known only once the log has been replayed. So the total that is owed goes into the same batch as the entries,
  rounded down to an eighth of the reserve, which for ordinary loads is nothing. It counts until replay has finished.
- A file with holes would take space later without growing, so a flush that leaves any allocates them.
- If something else fills a disk, the entries that were on their way would stay uncommitted, and their databases unreadable. A follower
  therefore logs up to a quarter of the reserve's worth of growth that it has no room for. It gives no more credit, so no new write relies on that.
- A follower with a full disk used to be sent what it had missed as soon as a second disk was full. With five nodes that left one with 4 MiB
  where the others had 10. It is now left behind while the majority is level without it, and the least was 9. A new leader, which does not
  yet know who is level, may still bring it up to date.
- Leaders that ask at the same moment each hold their own disk first, and may all be refused where one would have fitted. Clients retry.

## Cost

Three nodes took 4,000 writes/s on 100 databases. In a 20 s profile of one, the new code had 1 sample of 403.

## A wrong guess

A scenario assumed that a write which was granted leaves its leader above the reserve. In the simulator, with pieces of 512 bytes, it did
not always: 246 KB were granted and 322 KB were then promised. The log takes more than its entries, in padding and in segments that it makes
ahead. That comes out of the reserve, and makes the node hand its databases over until the log has been freed.

## Details that the manual leaves out

These hold for 0.2.0.

### Full disks

- Under load, a call is refused untried if one with the same statements has just failed to fit, and the database has freed no page since.
- A database that depends on a follower without room for what it has missed waits for ten seconds. It then goes on, if those writes are safe on two others.
  Until it has room, that replica counts as damaged: it can be salvaged, but not rescued.

### File systems

- Flotilla notices within a second if other programs take its space, but does not see a user's or a group's quota.
- On ZFS or Btrfs even a write in place needs new space, which only the reserve covers. On a network or FUSE file system, a lack of space fails no sync.
