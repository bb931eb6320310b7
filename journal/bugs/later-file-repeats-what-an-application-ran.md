# A migration can run although the application has run its SQL by itself

Status: open

**Found by.** [A check of the rule on unknown pasts](../measurements/pasts-checked.md#what-remains).

**How it showed.** An application had made its tables, and multiplied a column by 100. The cluster was given only the first of those two files, which changed nothing and started the database's record. The second came later, and multiplied again.

**What is mended.** That case. The database now [remembers that nobody has stated its past](../decisions/migrations-by-effect.md#tables-that-an-application-made), and refuses a change of rows until a file has added a column that it did not come with.

**What remains.** Both take a part of the application's history, and no `--applied-through`.

- The cluster gets only the file that multiplies. Nothing in it shows that it belongs with the tables.
- The application has run three files: the tables; one that adds a column and multiplies; one that drops that column. If the cluster gets the second without the third, the column passes for proof that the second is new.

**Why nothing tells.** A database whose application has only made the tables, and stored 700, has the same bytes, and gets the same requests. One must get the file and the other must not.
To refuse both is to ask every database with tables for `--applied-through` before its first change of rows. [We built that](../decisions/migrations-by-effect.md#tables-that-an-application-made), and it stopped the ordinary first use. It would still not see SQL that a tenant runs afterwards.

**Test.** `migrate.TestAFileThatComesLaterIsNotRunAfterItsApplicationHas` for what is mended, and `TestAColumnThatALaterFileTakesAwayIsNoProof` for the rest.
