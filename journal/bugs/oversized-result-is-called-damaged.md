# A result can pass its limit, and its key's record is then called damaged

Status: open

**Found by.** The tester of overload.

**How it shows.** A keyed call answered with 67 MiB. Its repeat got `OUTCOME_UNKNOWN`: "its record is damaged".

**Cause.** Column names may take a whole limit of their own, and a record is expanded only up to twice the limit.

**To try.** Count columns against the room that is left, and record nothing that cannot be read back.

**Test.** `overload.TestAKeyedResultCanBeReadBack` is expected to fail.
