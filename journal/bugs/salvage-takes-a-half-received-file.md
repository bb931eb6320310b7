# Salvage took a half-received file for a database

Status: fixed

**How it showed.** A node was killed while it received a file. `salvage --choose` then listed a database with the name of that replica's directory, of
which no copy could be verified, and exited 3 although nothing was missing.

**Found by.** A tester of the operator's tools.

**Cause.** Such a file does not tell its database's name, no log names it yet, and the choice went by names alone.

**Fix.** The report marks it. A choice counts it among the copies of its group, if there are others. Otherwise it is passed over unless it is whole: the
directory still names any database that is missing.

**Test.** `salvage.TestAHalfReceivedFileIsNoDatabase`.

**Cost.** A field in the report. The salvage of that one node still keeps the file in `as-found/`, and exits 3.
