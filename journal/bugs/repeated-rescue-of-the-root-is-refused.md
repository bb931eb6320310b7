# The repeat that finished a rescue of the root said that it was refused

Status: fixed

**Found by.** A tester of the fixes of the control plane, when `faults.TestRescue` failed on a busy machine.

**How it showed.** The root was rescued some milliseconds before the two emptied nodes had joined again. The command did not succeed, and every repeat
was refused with "needs no rescue".

**Cause.** The first answer was not kept. But a rescue of the root that cannot tell every node, as one that is still joining, asks to be repeated. The repeat
[recorded it](interrupted-rescue-of-the-root.md), and then judged the root afresh, which by then had a majority.

**Fix.** A rescue of `_root` that has finished an earlier one succeeds, unless it names another node than that one kept (`rescue/rescue.go`).

**Test.** `simulation.TestARescueOfTheRootThatIsCutShortIsRecordedByTheNext`.

**Cost.** None known.
