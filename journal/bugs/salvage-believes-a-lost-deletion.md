# Salvage left out a rescued database, for a deletion that only the lost nodes knew

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Two of three nodes died while databases were being deleted. The third had been away, and a rescue from it
[brought them back](rescued-directory-forgets.md). They took writes. When all three disks were salvaged later, `salvage --choose` gave no file for
some of them, and only named them as deleted.

**Cause.** Any replica's tombstone was taken for proof. A running cluster does not take one from before a rescue, but the report did not say which were.

**Fix.** The report has each copy's count of rescues. A tombstone with a lower count than another copy of its group is only a doubt, as an old copy of the
directory already was: the newest state goes to `unverified/`, and the choice exits 3.

**Test.** `salvage.TestADeletionThatARescueHasUndoneIsOnlyADoubt`.

**Cost.** A field in the report.
