# A damaged log raised no alert

Status: fixed

**Found by.** The tester who acted as a user.

**How it showed.** A node lost a sector of its log, and was rebuilt. Fifteen seconds later no alert was pending, and status had no warning.

**Cause.** `flotilla_damage_found_total` counted only databases' files.

**Fix.** It also counts a log that a start finds damaged or rolled back, damage that it survives, and each replica whose entries have rotted.

**Test.** `sim.TestDamageToTheLogIsCounted`.

**Cost.** None.
