# Salvage

`flotilla salvage` applies each replica's log to a copy of its file, and hashes the result against the checksum in the last delta.
Only what passes, from a sound log, lies at the top of the output. All else lies in a folder that says what it is.
Writes beyond the commit index get a second file, and `--choose` picks among nodes by Raft's rule for elections.

**The problem.** After a clean stop each replica is a plain file. After anything else it is a mixture of versions, and the last minutes
are only in the shared log. If every replica of a database was set aside or damaged, the data was still on the disks and nothing could read it.

| Option | Why not |
|---|---|
| Start an engine on a copy of the directory, and stop it cleanly | It needs room for the whole directory, and gives up in just the cases that salvage is for: a damaged log, a failed hash |
| Replay through a `pages.Store` | A store stops at the first bad block. Here one bad block should cost one page |
| **Patch a copy without checking, and check once at the end** | Kept. A delta's checksum covers the whole file, so a match proves the result whatever the copy began as |

**The commit index is not enough.** The first idea of "all that is committed" was the log's commit index. But a replica saves that lazily, with
its next entry. With all three nodes killed under 3,000 writes/s, each of the 200 busy databases had whole writes beyond it, on every node.
Applying them at the top would pass off writes that may have failed as committed; leaving them out would lose
acknowledged ones. So there are two files.

**Choosing.** The highest index is the wrong rule, since a deposed leader can have the longest log. The last term and then the last index is right, for
the reason that it is in an election. Its first version took only sound copies. Then one zeroed sector in a real log made all 3,600
databases "unverified", although each passed its checksum; with the same cause on every node the operator would have had to choose
3,600 times. Now the newest that passes goes in `unverified/`.

**Interruption.** An export has a manifest. A salvage has none, because one node holds only some of the databases and "complete" would be a
lie. Instead no file gets its name until all are made. We took that for enough, but a kill among the renames left some files, which an import took
for the whole, without their holds; and the command refused to run again. Now the report is written first, as a plan inside `unfinished-salvage/`, and
renamed last. An import refuses a directory with that folder and no report. A second run deletes what the plan lists, and refuses if there is more.

**Deletions.** The first choice believed only a replica's own tombstone. A replica that was away has none, so its database came back, and under a
name that had passed to another customer, with exit 0. The salvaged directory had both facts. Now a deletion in the newest state of a shard leaves a copy
out, and one that only some other state has makes it unverified. Where the directory lists another group, no file is chosen: either may be the stale one.

**What is missing.** A database that was on none of the salvaged nodes used to leave no trace, and `--choose` exited 0. Each report now has the names
in that node's copies of the directory, and the choice reports those that it found no file for. A stale copy can name one that was deleted.

**Measured.** One node of that run, with 3,600 databases in 371 MB and 369 MB of log, from a read-only mount, in the page cache, on three CPUs: 3.9 s and 113 MiB
of memory, SQLite's checks included. Choosing among three such outputs took 2.5 s. Nothing larger than memory has been tried.

A test found one mistake: a delta of an unknown format took the good ones gathered before it along, and the copy passed its checksum at an
earlier index than it claimed.
