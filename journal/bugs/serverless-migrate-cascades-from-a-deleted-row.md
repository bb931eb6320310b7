# The serverless client's `migrate()` cascades from a row that it only deletes or rekeys

Status: open

**How it showed.** With the `compat` API of `@tursodatabase/serverless`, `migrate(["DELETE FROM entries"])` succeeds, and `ON DELETE CASCADE` deletes the entries' notes. `@libsql/client`, which that API imitates, turns foreign keys off for the call and keeps them.

**Cause.** This `migrate()` is `batch(statements, "write")`. The test shows that both send the same URL, headers and body. One must cascade and the other must not, so only the client can mend it.

**What was tried.** An action is [refused](../decisions/stock-clients.md#the-compat-api) if the batch changes the schema or refills a table. One that does neither is also the ordinary way to delete a parent with its children, in the mode that the manual recommends. A refusal would stop every program that does so.

**Test.** `clients.TestTheServerlessClientsMigrateKeepsTheChildrenOfADeletedRow`.

**Found by.** The author of the refusal for refills.
