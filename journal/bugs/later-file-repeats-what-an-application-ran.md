# A migration runs although the application has run its SQL by itself

Status: open

**Found by.** [A check of the rule on unknown pasts](../measurements/pasts-checked.md#what-remains).

**How it shows.** An application has made its tables, and multiplied a column by 100. The cluster is given only the first of those two files, which changes nothing and starts the database's record. The second comes later, and multiplies again.

**Why nothing mends it.** Take two databases with the same record. In one the application has run the second file on the value 7. In the other it has stored 700, and the file is new. Their bytes are the same, and so are the requests.
One must get the file and the other must not.

To refuse both would not help for long. A tenant may run any SQL at any time, also after its database has been given `--applied-through`, so that would refuse every file that changes rows, in every database.

**What is done.** Files that arrive together are [judged together](../decisions/unknown-past.md#tables-that-an-application-made), and the manual says to hand over the whole folder.

**Test.** `migrate.TestAFileThatComesLaterIsNotRunAfterItsApplicationHas`.
