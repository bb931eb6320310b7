# A result could pass its limit, and its key's record was then called damaged

Status: fixed

**Found by.** The tester of overload.

**How it showed.** A keyed call answered with 67 MiB. Its repeat got `OUTCOME_UNKNOWN`: "its record is damaged".

**Cause.** Column names could take a whole limit of their own, and a record was expanded only up to twice the limit.

**Fix.** Values, and the names of columns and parameters, are measured against the room that is left and charged before they are written (`executor.makeRoom`).
A record may expand to three times the limit, which covers those that 0.1.0 has written.

**Test.** `overload.TestAKeyedResultCanBeReadBack`.

**Cost.** One more pass over each text of over 16 KiB.
