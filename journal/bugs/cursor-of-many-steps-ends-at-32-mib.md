# A cursor of many steps was refused long before its 8 GiB

Status: fixed

**How it showed.** Of 200 steps of 200 KB, the last 15 got `RESPONSE_TOO_LARGE`. Twenty steps of 7.8 MB ended at 150 MB.

**Cause.** Each spooled step took a file, so only 16 were spooled, and none under 512 KiB.

**Fix.** A call's steps share one file, and each reads its own number of bytes. Steps from 2 KiB on go there once the response is half full, and has under 4 KiB left for each that is to come.

**Test.** `database.TestTheStepsOfACursorShareAFileUnlessThereAreOldNodes` and `admission.TestStepsTakeTheirOwnRowsFromAFileThatTheyShare`.

**Cost.** It waits for `cluster upgrade`, since a node of 0.1.0 expects a file for each step. What a failed step had written stays in the file until that is read. The columns and the first 2 KiB of each step still count as the response.

**Found by.** The tester of clients.
