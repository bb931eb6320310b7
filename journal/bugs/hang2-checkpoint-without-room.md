# A checkpoint that had no room was tried in the same way for ever, and held the log

Status: fixed

**How it showed.** A tenant emptied its database, ran `VACUUM` and loaded as much again. From then on no replica could checkpoint it,
and in the end no database on those nodes could be written.

**Cause.** Three, in a row.

1. Room is promised for one delta at a time, but a checkpoint decided whether to go on before it had looked at the next. Pages that are
   cut off and come back within one checkpoint go to the hot file, so it needed the database's size a second time.
2. A file without room was spilled only after another file's checkpoint had worked. Once the log was full, there was none.
3. If it was spilled, nothing bounded the spills.

**Fix.** A checkpoint stops before the delta that would take it over its share of the free space, growth included. A file without room
is spilled after 20 s, if its entries fit. Once the spills are as large as the log, its leader hands over, or refuses that database's writes.

**Test.** `pages.TestCheckpointsTakeWhatFitsOneAfterAnother`, `files.TestACheckpointWithoutRoomLetsGoOfAFullLog` and
`sim.TestDatabaseThatCannotBeCheckpointedStopsOnlyItself`, one for each cause.

**Cost.** On a disk with little room, a large write gets a checkpoint of its own. A log that fills within those 20 s refuses writes until they are over. If only a follower lacks room, its spills are bounded
by its disk's reserve and not by the log's size.

**Found by.** The search for bugs in 31ebb87.
