# The late repeat of an erasure destroyed a later customer's deleted database

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** The name had been used again, and that database deleted by mistake. The repeat, with the first one's id, erased it.

**Cause.** The id guarded only the deletion. The archive's part went by the name.

**Fix.** An id reaches only its own group and those that ended before it. A free name's id reaches all, for as long as it is current. With any other, a request only finishes what has been marked. `db erase` sends a free name's real id.

**Test.** `TestALateRepeatOfAnErasureSparesALaterDatabase` in `test/backup`.

**Cost.** The id 1, which the command of 0.2 sends for any free name, still reaches all.
