# Requests that arrive late

A request that deletes or changes a database can carry that database's id, and the commands always send it.
A revocation answers only after a read has gone through the database's leader behind every running write.
Neither depends on a clock.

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

**Not done.** A size limit has no version, which would have to be part of the group's settings; comparing the old value fails once the limit is
set back. A rescue of everything names no database.

**Revocation.** The leader checks a token as a call begins. A slow write therefore committed after its token's revocation had answered, and
after the export that a restore takes next. Checking again at the commit still leaves a gap between that check and the log, and ending the
leadership would abort administrators' transactions too. But a database's calls run in turns, and a read is answered only once all earlier
turns have committed. So the revocation ends with a `SELECT 1`. It can wait as long as one statement runs, and costs an ordinary write nothing.
