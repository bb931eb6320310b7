# Erased and expired databases left objects, and one bad mark hid all deletions

Status: fixed

**Found by.** The tester of backup.

**How it showed.** Three cases:

- `erase-is-overtaken-by-an-upload`: the whole file arrived after "Erased".
- `expired-database-leaves-logs-for-good`: a regrouping filed changes under a database that had expired.
- `one-rotten-deletion-mark-stops-every-listing`: `db undelete` listed nothing.

**Cause.** An erasure waited for packs, but for no other upload. Only a mark led a sweep to a deleted database, and only its first mark was read for its name.

**Fix.** Each node bars further uploads of an erased group (`backup/gate.go`), and the answer is 202 while one is under way. A database that expires while packs hold it is marked as erased.
Logs without a database are swept once they are past the horizon. A name is also read from the end or the settings, so a damaged mark costs nothing, and raises no alarm.
The directory records an erasure too. Without that, a node that returned with a kept copy saved it into the next archive (`returning-node-saves-an-erased-database`).

**Test.** `TestAnErasureWaitsForAnUpload` and `TestAKeptCopyOfAnErasedDatabaseIsNeverSaved` in `test/backup`; `backup.TestChangesThatComeAfterTheirDatabaseHasExpiredGoToo`, `TestADamagedMarkHidesNoDeletion`.

**Cost.** The hourly sweep also reads the shards' lists, and lists the names.
