# A node went on refusing writes after a checkpoint had freed its log

Status: fixed

**Found by.** The simulator, once an unrelated change had shifted its luck.

**How it showed.** One large write filled a small log. Its checkpoint ended 50 ms later, and a write 40 ms after that was refused as overloaded, beside an empty log. Two scenarios met that with one and two seeds in 260, and with the fix meet it with none.

**Cause.** The share of writes goes by the oldest entry that waits for a checkpoint, and only a survey of the files finds that. One comes each tick at most, and with thousands of files far less often.

**Fix.** A checkpoint that ends while all writes are refused is followed by a survey at once.

**Test.** `sim.TestUnfinishedUnitDoesNotHoldTheLog` and `sim.TestUnitLargerThanTheLogDoesNotBlockOtherGroups`, unchanged.
