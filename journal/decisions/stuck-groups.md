# Groups that were stuck, and what grew without a bound

A follower that its group depends on, and that has no room to catch up, skips what it missed and goes on with its log alone.
Spills and the directory's records of deletions each have a bound. At the first, writes are refused; at the second, the oldest
record goes, and a replica that needed it is set aside. Neither bound destroys a copy.

## A follower without room

Two replicas commit a large write, and the third has no room for it. Then one of the two dies, and the other restarts. A new leader
answers nothing until it has committed an entry, and Raft lets the third acknowledge that only after all that is before it. In the
simulator the database could not be read for the whole minute that it was given, whether the follower lacked entries or a file. Nor could
it be deleted, which is how room is made.

| Option | Why not |
|---|---|
| Read without committing, if the leader knows all of its log to be committed | After a restart it often does not know. A deletion still needs an entry |
| Log the entries, and put off the file's growth | Real data is as large in the log as in the file, and the leader may no longer have the entries |
| Delete in the directory alone | The absent replica could return, and with the leader take writes under a name that has passed on |
| **Skip to the leader's applied entry, and count the file as damaged** | Chosen. A replica with a damaged file already votes, logs and asks for a copy |

Only the last was built. It is safe because the skipped entries were committed without this replica, so any majority still has one
member that had them. The price is that the replica then needs room for a whole copy. So it takes ten seconds without a commit and a waiting
caller, and the leader lets one follower do it, not two.

The first version forgot that the answer to a skip can be lost. The follower then ignored the repeat, having nothing more to give up.
Answering the repeat still failed one run in 200: the skip had ended inside a unit, so the leader's file was small enough to fit, and too old to
install, and no repeat came. Now the leader sees from a heartbeat's answer that the follower is further than Raft thinks, and asks.

## Spills

While two of three files are unusable, neither replica may give up an entry. With a log of 256 KiB one spill had reached 2.2 MB when the test
stopped writing. A count at the leader would start again with each election, and a bound for each group would multiply by their number. So the
follower judges, by all its node's spills, and says so in its answer to a heartbeat.

The first rule was to refuse writes when no majority had room to spill. In 7 of 20 runs that bounded nothing: one follower had fallen
behind before it reached the bound, and so kept room for ever, while the other took every entry. The rule is now the one for letting entries go: a majority
with usable files must be keeping up.

## Deletions

Two tables grew: a row for each deletion, and one for each name ever used, which keeps its tokens' cut-off. Dropping a record once every
node has seen it was not built: a dead node would stop that for ever, and a volume that is not mounted cannot be asked. A count needs no one's
word, and losing a record was already allowed for, since a rescue can lose one. The cut-offs of dropped rows are kept as one number
for the shard.

## Three smaller ones

- **A follower stayed one entry behind.** A commit index that comes with a heartbeat is not saved, and its leader did not allow for a
  restart. Usually the follower's pre-vote brought a heartbeat; if only the other follower answered it, it went to sleep. A test of real
  processes once ended that way; a schedule built for it did in 10 of 10 runs. Random runs now look for it, but 2,000 of them did not find it.
- **Leadership went round replicas with unusable files.** A new leader hands over before a heartbeat has told it whose file works. It
  stopped by chance after a few turns, so a test that only watched a settled group passed. Such a replica now does not accept.
- **One directory that could not be moved kept a retiring node from starting.** Leaving it behind would part it from its log. Renaming `db/`
  needs nothing of what is in it. Two things were missed at first. A young replica's directory had never been synced, so a power loss took it
  out of the set, which an old scenario caught. And a file that could not be quarantined kept its name for good, which 8 of 100,000 fresh seeds caught (7,300,000 on, at 2c5ade7).

Two scenarios that failed with one seed in 300 were wrong themselves. After a restart, the news of a broken link reached a peer
later than the new process's frames, and caused one more election. The scripts took a leader that was already voted out for settled.
