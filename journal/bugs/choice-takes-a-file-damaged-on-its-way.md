# `salvage --choose` took a file that had been damaged on its way

Status: fixed

**Found by.** The tester of the operator's tools, from the code.

**How it showed.** In a test, a bit was flipped in a salvaged file. The choice called it sound.

**Cause.** It checked only the size.

**Fix.** The report has each file's checksum, and a choice that finds another stops, and names the file.

**Test.** `salvage.TestChooseNoticesDamageOnTheWay`.

**Cost.** Each chosen file is read once more.
