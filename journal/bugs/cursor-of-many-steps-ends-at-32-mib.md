# A cursor of many steps is refused long before its 8 GiB

Status: open

**How it showed.** Of 200 steps of 200 KB, the last 15 got `RESPONSE_TOO_LARGE`. Twenty steps of 7.8 MB ended at 150 MB.

**Cause.** Each spooled step takes a file, so only 16 are spooled, and none under 512 KiB.

**What was tried.** Nothing yet. One file for all steps would do, but the node that has the client expects one for each.

**Test.** `database.TestACursorOfManyStepsPassesTheLimitOfAResult`.

**Found by.** The tester of clients.
