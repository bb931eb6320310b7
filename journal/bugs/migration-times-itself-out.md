# A migration ran on 16 databases at once, and listed them all as failed for time

Status: fixed

**How it showed.** A backfill that takes 4 s on one database ran past its 30 s on all 16, at a node with one CPU.

**Cause.** The limit is in wall time, and reaching it counted as the database's refusal.

**Fix.** Those are tried again one at a time, until three in a row have failed alone.

**Test.** `migrate.TestADatabaseThatRanOutOfTimeBesideOthersIsTriedAlone`.

**Cost.** A migration that is too slow by itself takes up to 90 s longer to fail, for each page of databases.

**Found by.** The tester of overload.
