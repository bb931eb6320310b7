# An erased database came back, if an undelete was downloading it

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Both commands exited 0, and the database served.

**Cause.** The undelete reserved its name only after the download, and an erasure of a deleted database changes no id.

**Fix.** The undelete looks for the erasure's mark after its reservation, and the erasure for a reservation after its marks. So at least one of them fails.

**Test.** `TestAnUndeleteThatIsUnderWayDoesNotOutlastAnErasure` in `test/backup`.

**Cost.** One listing for each undelete.
