# Stopping or moving the backup during an outage deleted the unsaved history

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `backup stop` said "Nothing was deleted". A row that had been written and wrongly deleted during the outage was then nowhere.

**Cause.** A node removed the spools of all archives but the present one.

**Fix.** Both commands first have the spools sent, and are refused if changes may still wait, unless given `--discard-unsaved`. While the store is away, a node that is down may have some. An archive that is gone or in conflict is left as before.

The first fix kept such a spool, and sent it once the store worked. Its tester showed that a clone, which had been kept from the bucket until its backup was off, then wrote into its original's archive.
It also sent neither the lists nor the followers' copies. It was undone.

**Test.** `TestAStopDuringAnOutageGivesUpNoHistory` and `TestAStopDuringAnOutageGivesUpNoDeadNodesSpool` in `test/backup`.

**Cost.** A move away from a store that is down needs the flag.
