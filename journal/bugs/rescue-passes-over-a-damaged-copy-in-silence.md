# A rescue passed over a damaged copy that had got further, and did not say so

Status: fixed

**Found by.** The tester of known issues, from the code.

**How it showed.** In the model of the control plane. The database went on from an older copy, and the rescue's result said nothing of the other.

**Cause.** Damaged copies were left out before the furthest was chosen.

**Fix.** The result names that copy's node (`rescue/sources.go`). The copy stays set aside, as before, and a salvage reads it. A rescue does not join its log with the older file.

**Test.** `simulation.TestARescueTellsOfAFurtherCopyThatIsDamaged`.

**Cost.** None.
