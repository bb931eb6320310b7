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
