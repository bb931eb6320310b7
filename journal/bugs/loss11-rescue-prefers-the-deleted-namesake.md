# A rescue could choose only a deleted database, and not the live one of its name

Status: fixed

**How it showed.** Databases were deleted and made again while a node was down, and that node was later the only survivor of
a part of the directory. `rescue --all` refused for ever, and its advice brought the deleted database back.

**Cause.** When neither of two databases of one name had a majority, nothing said which was the later.

**Fix.** Each creation starts with a cut-off above any that the name has had. The one with the higher is listed and rescued,
and the other's copies are set aside.

Three more ways led to the deleted one. A deletion did not pass its database's cut-off on to the name, so one from a clock
that was ahead, and which an earlier rescue had made the directory forget, outranked the next database's: now it does. While
the live one's node was down, the deleted one was rescued, and the live one then set aside: now a rescue needs the word of
every node that has yet to find its databases listed. And a deletion succeeded on the earlier one's row, and left the live
one: now a deletion that finds no replica asks those nodes first. Such a node could also be removed while it was down, with the
live one's last replica: now that takes `--lost`.

**Test.** `simulation.TestARescueKeepsTheLaterOfTwoDatabasesOfOneName`, `TestTheLaterNamesakeIsKeptThoughAClockWasAhead`,
`TestNoRescueRevivesADeletedDatabaseWhileItsSuccessorIsAway`, `TestANodeThatMayHaveAForgottenDatabaseIsRemovedOnlyAsLost`
and `TestNoDeletionSucceedsOnTheRowOfAnEarlierDatabase`.

**Cost.** If such a node goes down after a rescue of the directory, no tenant's database is rescued until it is back
or named as lost.

**Found by.** The search for bugs in 31ebb87.
