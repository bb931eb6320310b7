# A salvage chose an abandoned history, a deleted database or a stale copy, and exited 0

Status: fixed

**Found by.** The tester of operators' tools (also as salvage-revives-a-database-deleted-after-its-rescue), and that of known bugs (salvage-revives-a-deleted-database).

**How it showed.** `salvage --choose` took a copy that was set aside after a mistaken `node confirm` over three sound replicas with 100 later writes.
It brought back a database that had been rescued and then deleted. From one stale node alone, it called every file sound.

**Cause.** It ordered all copies by term and index. Those order only one history, and show that nothing is newer only among a majority.

**Fix.** A report now has each copy's voters and committed terms, and whether it was set aside as forked (`salvage/histories.go`).

- A forked copy that differs from an unmarked one is left out. No forked copy counts towards a majority.
- Two sound copies whose committed terms contradict each other are both named, and neither is chosen. That covers a disk which never returned to be told.
- A choice is unverified if the missing voters are a majority. So is the whole result if that holds for a part of the directory.
- A group that the directory knows as rescued is left out, unless its name's present database has no copy.

Two histories with the very same terms, of which neither is marked, still pass for one here.

**Test.** `salvage.TestAHistoryThatWasGivenUpIsNeverPreferred`, `TestAChoiceFromAMinorityIsUnverified` and `TestWhatTheDirectorySaysOfACopy`.

**Cost.** A choice from one node of three exits 3, with its files in `unverified/`.
