# Stopping or moving the backup during an outage deleted the unsaved history

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `backup stop` said "Nothing was deleted". A row that had been written and wrongly deleted during the outage was then nowhere.

**Cause.** A node removed the spools of all archives but the present one.

**Fix.** It keeps such a spool, through restarts, and sends it when that store works again. It gives it up if the archive is gone or was left in conflict, or after 30 days.
A refusal would have kept the operator from moving to a bucket that works.

**Test.** `TestAStopDuringAnOutageGivesUpNoHistory` in `test/backup`.

**Cost.** The spool keeps its room on the disk meanwhile.
