# A regrouping that failed halfway was reported as a lost pack

Status: fixed

**Found by.** A reading of the code. It was then reproduced in a test.

**How it showed.** The backup was `failing` for a day, though nothing was lost. Meanwhile each new attempt uploaded all the logs again.

**Cause.** A node relied on its packs until it had deleted them all. It excused missing ones while a regrouping was failing, which also hid real losses, and no longer once that had ceased to be due.

**Fix.** A node relies on no pack once its logs are saved. Whatever is left of those packs is deleted at each later look.

**Test.** `saver.TestARegroupingThatFailsHalfwayIsNoLoss`.

**Cost.** None.
