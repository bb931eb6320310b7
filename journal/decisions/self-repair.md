# Giving nothing up without proof

**Decision.** Incarnations have no order, so a real disk can return after an empty one. A copy is deleted only on a
configuration that its own group has committed and that descends from it; otherwise it is set aside. An I/O error is
not damage, and a file that is out of use keeps its entries.

**The problem.** Outside checks of f167726 found the commit path sound, and repair dangerous. Each rule of repair was
right for one bad disk, and was applied to three:

| Cause | What happened |
|---|---|
| Two nodes started once without their volumes | The empty directories were newer incarnations, so the real disks retired. 1 row of 6 was left |
| 1,024 failed starts | Each pushed a boot out of the history, until every node had forgotten what its peers remembered |
| Going back one build | An unknown record was taken for damage, on every node |
| A rescue beside a live majority | The rescued replica told the two good ones that they were removed |

Our wrong guess, in [identity.md](identity.md), was that a needless rebuild is only a cost. It is, once. The simulator
shared the guess: it never let a wiped disk return, and excused any group that had lost its majority.

## Identity

Two incarnations of one node have different replica ids, so to Raft they are two machines that are never up together.
Switching between them is safe. Order was only there to tell a late frame from a new start.

- *Keep the order, and let the real disk take a higher number.* Every configuration records the old number, so all
  groups would need a change that those without a majority cannot commit. Rejected.
- *No order* (chosen). A witness keeps a standing for each incarnation. A new boot must echo a nonce, which changes when
  it does, so a late frame cannot switch back. A frame names the incarnation that it is meant for.

A standing now names the boot that last synced something, and not the current one. So a start that does nothing leaves
no trace. A crash loop that does work each time still prunes the history; a witness whose memory is older than all of it
has no objection. That gives up noticing a rollback whose only witness stayed away for 1,024 working boots. The
alternative was a history without a bound.

The price of no order: the simulator's seed 4581 restored an old backup of an *earlier* incarnation of a sole voter,
after all four of its witnesses had been wiped. The order used to catch that. Now it is an ordinary rollback without a
witness, which [the guarantees](../../docs/reference/guarantees.md) exclude.

**When the old member goes.** The leader used to remove it as soon as another incarnation showed up. That is safe for
Raft, but from then on the real disk is useless, minutes before anything has been copied. Now the learner is added
beside it, on the same node, and the voter goes when the learner is level. The quorum is the same either way: the other
two.

## Proof

"Removed" used to be proof. After a rescue it is not, since the survivor may lack what the others had.

- *A random id for each lineage,* compared with the copy's. But a copy whose log is damaged no longer knows its lineage.
- *A boundary in the replica ids* (chosen). A rescue leaps to a random higher id and records it, with the survivor's.
  A directory's name has its replica's id, so the proof needs nothing else from the copy.

**Nodes named as lost** could come back together, and elect a leader before the survivor's "you are removed" arrived.
Asking per group at each start would cost thousands of messages. Instead the witnesses disown the whole incarnation and
object to it, as to a rollback, before it is admitted. It is coarse: the node gives up its replicas of databases that
were never rescued too. They are set aside, and an operator did say that the machine was gone.

**Setting one replica aside** could have kept it in the shared log under another id. But then it would be in every
start's scan, and go wherever that log goes. It gets a small log of its own, so that everything set aside is a data
directory, and salvage needs one way to read.

## Files

A damaged replica used to move its base forward, to free the log. If a bug or a bad controller damaged all three, the
log dropped the only record of their last writes. Keeping all entries has no bound while the group goes on. The rule
that has both: let go only of entries up to one that *another* replica made after the failure. Whichever replica fails
last sees no such entry, and keeps everything since its checkpoint. That proved not to be enough:
[half-a-directory.md](half-a-directory.md) has the rest of the rule.

A frame that cannot be decoded does not stop the process, though unknown content on disk does. Otherwise the first node
of a rolling upgrade could stop all the others.

## What an outside check then found

It had the documents and the binary, and recorded its own load. It found no lost write and no wrong answer, but:

- *Nothing looked at a quiet file.* With one database's file removed on all three stopped nodes, status said "Healthy" until a
  client came. Each file is now opened once after a start.
- *A file removed under a running node* went on taking writes and syncs. A sync now fails if the file has no name. Our first version
  changed little: each flush that worked reset the count of failures, so the file never became faulty. Only a checkpoint resets it now.
- *A volume mounted late* got the next segment of the wrong log, and the node refused to start on the mixture. Holding the directory
  open would have kept the node on the covered one, taking replicas that vanish at its next start. So it stops instead.
- *Databases created while two nodes ran without their volumes* lose their majority when both volumes return at once. That is the
  loss of two disks, and nothing on the real volumes knows of them. It is documented, not prevented.
