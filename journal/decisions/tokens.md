# Binding a token to one database

Each database has one cut-off, which strictly rises with every creation and revocation.
The directory gets it before the database does, so a rescue can fetch it; if both were rescued, every token is revoked.
A token that the cluster makes carries the cut-off itself and must match it, so no clock is involved.

**The problem.** A new database took its cut-off from the last *deletion* of its name, or zero. On real processes, a token made
between a deletion and the next creation wrote to the new tenant's books, and revoked tokens worked after an import into a new
cluster. Reading showed a third way: the cut-off lived only in the group, so a rescue brought back whichever one its replica had.

**Options,** weighed on paper.

- *Put the group's id in the token.* `flotilla token` has only the secret and cannot learn the id. A restore that keeps its tokens
  will also be a new group, so the id is the wrong thing to bind to. The cut-off can be carried over.
- *Put the cut-off in the export.* An older export has an older one, and so brings back what was revoked since.
- *Revoke everything at every rescue.* The simplest, and safe. But the directory has five replicas where a tenant has three, so it
  often survives, and the operator would hand out thousands of tokens for nothing. It remains the fallback.
- *Check the directory on every call, or carry its cut-off in the cached route.* Routes never expire, on purpose.

**Clocks.** A token made from the secret alone holds a name and a time, and one from a clock that is an hour ahead is, an hour later,
the same as an honest one. No server can mend that. What it can do is refuse such a token until its time, so that the fault is seen
and no token that has worked outlives a revocation. Up to five seconds it holds the call instead, since small skews are ordinary. For
the cut-off we take the latest of the clocks of the nodes concerned. The median would survive one clock that is ahead, but it lets
through tokens that the latest stops. The price: a machine whose clock is behind by more than a creation takes makes dead tokens just
after one. The error names the command that needs no clock.

A token from the cluster must *equal* the cut-off. With "not before", one made under a clock far ahead would open a database of that
name in another cluster.

**The moment after a rescue.** At first the engine rescued and then changed settings, and served calls in between. So the node
suspended that replica's tokens until the second step had committed, and again after a restart. Our first test passed with the
suspension taken out, because the moment is one sync long. With syncs padded to 30 ms it failed, as it should. A gap remained if
the node crashed between the steps and leadership then moved. Now the cut-off is part of the one record that makes the rescue, and the
suspension is gone.

## No clocks

The paragraph on clocks above describes the first design. It grew to a clock of its own in each node, written to disk every 5 s, a call
that asked a whole cell for the time at every creation, revocation and deletion, a loop that followed the cell's clocks, and calls that
were held until their token's date. After five fixes two bugs were left, each with a proof that no rule could close it:
[a revoked token came to work](../bugs/token-dated-beyond-the-cluster.md), and [new ones were refused](../bugs/fast-clocks-push-revocations-ahead.md).
Both proofs rest on a token that is made from the secret alone. A trial on three processes refused every token without an epoch, and the
first bug was gone. So we dropped that kind of token, and all of the machinery.

`flotilla token --db` could have gone on working by asking the cluster, as it did in the trial. But scripts that run it have no `--url`,
and would have failed with a message about port 8080. It now names the command that replaces it.

**The next epoch.** It must differ from every epoch that a token of that name has ever carried, also from those that a rescue has
forgotten, and from those of another cluster with the same secret. The clock used to see to that.

| Option | Why not |
|---|---|
| Count up by one | A rescue that loses a revocation would use its number again, and every cluster would begin at 1 |
| Draw 63 random bits | The directory and the group settle a half-finished revocation by taking the higher, and a leader tells by the order that it may have been deposed |
| Count, and add the group's id to the token | A rescued or restored database is a new group, and should keep its tokens |
| **Rise by a random step** | Chosen. The first steps are up to 2·10¹², and a forgotten epoch returns once in that many draws |

Epochs begin at 2⁶⁰, above any clock's reading, so those of earlier releases stay valid and are never drawn again. A step is a share of the room that
is left, so a name cannot run out: after 40 million revocations steps still reach 2³². What we lost is that epochs no longer order two
databases of one name when the directory has forgotten the first.

## Revoking one token

An admin token read a database after `db revoke`, and no command ended it. It is made without the cluster, so it can carry no epoch.

| Option | Why not |
|---|---|
| An epoch for admin tokens, in the root | The first admin token must exist before the cluster does. And one leak would end every operator's token |
| A table in the root, read for each request | `db rescue` needs an admin token just when the root is lost |
| A database's revoked tokens in its own group | An id does not say which database, and admin tokens need a second way anyhow |
| **A list in the topology** | Chosen. Every node already has that on its disk, a joining node gets it first, and a rescue of the root starts from the newest copy |

The price is that the list is written whole, so it is bounded. An id now ends in its token's expiry, so that its entry can be dropped. That would let a clock
that is ahead bring a token back. So the list keeps the latest expiry that it has dropped, which revokes all tokens that expire no later, and it drops
nothing while it has under 1,000 entries. A wrong clock can then only refuse too much, and only in a cluster with that many revocations.

**A node that was away** has an old list for a moment after it returns. To refuse all tokens until it has read the root would stop every database
with the root. Instead each call takes a hash of its token's id to the leader, which checks again: 8 bytes and one lookup. No leader sees an
administrative request, so before one a node asks its cell, if it has not in the last 5 s. The first version did not ask peers that it took for
dead. `security.TestANodeThatMissedARevocationServesNothingToItsToken` failed with that: a node that wakes from a pause takes them all for dead.

Ids of earlier releases have no expiry in them, which marks those tokens. One special id, `earlier-admin`, ends all admin tokens with that mark.
