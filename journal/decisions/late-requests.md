# Requests that arrive late

A request that deletes or changes a database can carry that database's id, and the commands always send it.
A revocation answers only after a read has gone through the database's leader behind every running write.
Neither depends on a clock. Only where no id can say what has changed does a request get a deadline, from a node.

**The problem.** A `DELETE` reached a node as it was paused. The operator repeated it elsewhere, restored the database and wrote to it. In four
runs of five, the node then woke and deleted the new database. The name was all that the request said.

| Option | Outcome |
|---|---|
| Drop a request whose client has gone | The node sees the request before it sees the closed connection, and a proxy hides it |
| A deadline in the request | Needs the operator's clock to agree with the node's, and the operator to wait it out |
| **The group's id as a condition** | Chosen. Ids are never reused, and all that follows the check is addressed to the group |

**A free name has an id too.** We first left a creation unconditional, since it has no earlier database to name and changes none. But a late
import brought back a copy that had been imported again and deleted, and a later restore took it for its own. The group id in the name's row would not do
as the condition: every failed creation changes it, so a late request would spoil the next one that is on time. The row's token cut-off rises with
each publication and with no failure, so that is the vacancy's id. The same number orders revocations, which would otherwise end newer tokens.

**A hold** belongs to a name, so it has a version of its own, which outlasts it. A release is sent even if nothing is held, because the new version
is what stops a hold that is still on its way. A correction takes its migration's name, so a resume or a skip quotes the checksum.

**Where no id will do.** A rescue or a removal rests on the operator's word that a silent node is gone for good. If the node returns and later
restarts, a late request finds the same names, ids and topology, and gives up its writes. We first left these unconditional, along with drains and size
limits; an outside check listed them, and a test then had a late request remove a node.

| Option | Outcome |
|---|---|
| The topology's version as the condition | It does not change when a node goes down or returns, and it cannot be raised without the root's majority |
| A version for a size limit | Would have to be part of the group's settings; comparing the old value fails once the limit is set back |
| **A deadline that a node issues** | Chosen. The operator's clock plays no part, it needs no majority, and the command does the waiting |

The price is up to 10 s before a command reports that it got no answer, and that clocks matter between the node that issues and the one that checks.
A node that is paused after it has begun a request still finishes it.

**Revocation.** The leader checks a token as a call begins. A slow write therefore committed after its token's revocation had answered, and
after the export that a restore takes next. Checking again at the commit still leaves a gap between that check and the log, and ending the
leadership would abort administrators' transactions too. But a database's calls run in turns, and a read is answered only once all earlier
turns have committed. So the revocation ends with a `SELECT 1`. It can wait as long as one statement runs, and costs an ordinary write nothing.

## Details that the manual leaves out

These hold for 0.2.0.

### Requests that arrive late

A free name has an id too, and each creation and deletion gives the name a new one. A request with an old id changes nothing, and gets 409, or 404 if there is no database.
A `revoke` also takes `&cutoff=`, from the same answer, and then spares tokens that were made after another revocation. The repeat of an interrupted one finishes it, and then gets 409, or 200 if there is a backup to tell. So does that of a hold.

Other requests act on whatever they find. A late `rescue` or removal could give up a node that has come back, and a late `confirm` admit a disk that has been restored.
So give these, or any other change but a creation, the text from `GET /v1/deadline` as `?deadline=`.
A request that has not begun within 10 s then changes nothing, and gets 409, as it does if the node that issued the deadline is gone. No wrong clock can lengthen that.

The commands always send ids and deadlines. Of two `PATCH`es, holds or releases that overlap, one may get 503.
