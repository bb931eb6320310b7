# An undelete was refused for good while the nodes were still saving its last state

Status: fixed

**Found by.** The tester who recorded clients' requests.

**How it showed.** With a bucket that takes 0.15 s a request, 40 databases were deleted. Then 7 of 10 undeletes got `NOT_RESTORABLE` and were sent to an earlier bookmark, though they worked seconds later.

**Cause.** The kept copies were saved one after another. An undelete waited three seconds for all of them, and then judged by the archive alone.

**Fix.** An undelete has the copies of its own name saved first, and gets `NOT_APPLIED` for as long as a node still has a sound one. Eight are saved at once.

**Test.** `TestDeletionsThatAreSlowToSaveRaiseNoAlarmAndRefuseNoUndelete` in `test/backup`.

**Cost.** None.
