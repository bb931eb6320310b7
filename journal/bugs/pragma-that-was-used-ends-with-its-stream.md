# A PRAGMA that one call had used was gone for the next

Status: fixed

Also: on-beside-a-transaction-is-ignored, idle-database-forgets-a-refused-off, rebuild-script-passes-for-a-dump, native-off-ahead-of-begin-is-forgotten, cluster-upgrade-forgets-a-standing-off.

**Found** while fixing [the PRAGMA that is sent by itself](refill-after-a-missed-pragma-empties-children.md), and by the reviewer of that fix.

**How it showed.** One script turned foreign keys off and wrote. A later call deleted parents, counted on that PRAGMA, and cascaded.
So did a `DELETE` with a condition after a refusal of the PRAGMA that the program ignored, even on a Go `sql.Conn`, where 0.1.0 had kept the children.
And a client's `DROP TABLE` still cascaded after `PRAGMA foreign_keys = ON`.

**Cause.** The library had ended the stream in between. The guard went by the shape of the later statement, and a script that used the PRAGMA disarmed it.

**Fix.** After an `OFF` that Flotilla has refused, or dropped with a stream that the application does not know of, no action of a foreign key runs for that token until it sends `ON`.
A statement that may set one off is first run and undone, with the test that migrations get, so its shape does not matter. A client's `DROP TABLE` never cascades.
[The decision](../decisions/changing-tables.md#one-rule-for-an-off-that-is-missed) says why the database must remember that, and for how long.

The tester of a first version found it forgetful: of an `ON` beside another transaction, of an `OFF` ahead of a `BEGIN` that was refused or rolled back, when the database was closed, and at `cluster upgrade`.
It also took any script for a dump that began like one.

**Test.** `TestAnOnCountsWhileAnotherStreamWrites`, `TestADatabaseThatIsClosedRemembersItsClients`, `TestAnOffOutlastsTheClustersUpgrade`,
`TestNoActionRunsForAClientWhosePragmaWasRefusedOrDropped`, `TestAStreamWhosePragmaWasRefusedNeedsItsOwnOn` and `TestOnlyAnEarlierMigrationsDropCascades`.
`TestActionsRunForAClientThatCannotTakeForeignKeysToBeOff` has the sound uses.

**Cost.** A script of the Go, native or serverless client that leaves foreign keys off has that token's cascades refused for ten minutes, unless `ON` follows. Meanwhile a statement that may set one off runs two or three times.
The first `UPDATE` of several columns, upsert or deletion of a parent on a database's connection reads the index of its keys. None of that was timed.
