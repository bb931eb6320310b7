# The backup confused databases that had had the same name

Status: fixed

**Found by.** The testers of backup, of contracts and of access. That a mark did not say why a database had ended was a known issue.

**How it showed.** Eight cases:

- `rescue-deletes-a-live-namesake`, `late-deletion-mark-hides-a-live-namesake`: after an outage a deleted database sorted behind the live one, which a rescue then buried, and no time led to.
- `slow-clock-swaps-namesakes`: a slow clock did the same.
- `fork-by-time-gives-a-namesakes-rows`, `fork-within-its-own-life-gives-a-namesakes-rows`: a fork had an earlier customer's rows.
- `recovery-ignores-a-saved-successor`, `recovery-forgets-a-revocation-after-a-rescue`: a recovery took the group from before a rescue.
- `rescue-revives-an-erased-database`.

**Cause.** The groups of a name were ordered by the earliest time in their objects' names. Only a restore in place asked whose a state was, and nothing asked the directory which database was the last.
A recovery believed a list over a later group. A rescue took any mark for a deletion, and an erasure for none.

**Fix.** `backup/lives.go` orders them by the directory's serial. A time leads only to the last, and to those that a rescue or an undelete made it from. If the directory knows a later one than the archive does,
the request is refused. An end says whether a deletion or a rescue caused it, and a rescue counts an erasure. See [the decision](../decisions/lives-of-a-name.md).

**Test.** `backup.TestNoClockOrdersNamesakes`, `TestANamesakeIsRefusedWithItsBookmarkOfThatTime`; `restore.TestARescueBelievesOnlyItsOwnDatabasesDeletion`; in `test/backup`,
`TestNamesakesOfAnOutageKeepTheirOrder`, `TestANamesakeDoesNotStandInForADatabaseThatWasNeverSaved`, `TestARecoveryTakesAGroupThatNoListHasYet` and `TestARescueLeavesAnErasedDatabaseErased`.

**Cost.** An earlier database of a name takes a bookmark, and so does the time before an undelete that 0.1.0 made. A recovery makes about four more requests for each database.
