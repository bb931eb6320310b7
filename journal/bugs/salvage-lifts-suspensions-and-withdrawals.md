# A salvage and its import lifted suspensions and withdrawals

Status: fixed

**Found by.** The tester of the operator's tools, from the code.

**How it showed.** A suspended database served after its import, and the file of a withdrawn migration was taken again.

**Cause.** The report had only the holds, though an export's manifest has all three.

**Fix.** It has the root's withdrawals, and the latest suspension that any copy knows. An import treats them as it does a manifest's.

**Test.** `TestASalvageKeepsSuspensionsAndWithdrawals` in `test/backup`.

**Cost.** None.
