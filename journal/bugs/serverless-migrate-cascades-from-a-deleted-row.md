# The serverless client's `migrate()` cascades from a row that it only deletes or rekeys

Status: fixed

**How it showed.** With the `compat` API of `@tursodatabase/serverless`, `migrate(["DELETE FROM entries"])` succeeds, and `ON DELETE CASCADE` deletes the entries' notes. `@libsql/client`, which that API imitates, turns foreign keys off for the call and keeps them.

**Cause.** This `migrate()` is `batch(statements, "write")`. Both send the same URL, headers and body. One must cascade and the other must not.

**Fix.** Every action of a foreign key is refused in that client's `"write"` batches. The error offers `"deferred"` to those who mean it. That replaces [a guess from the batch's text](../decisions/stock-clients.md#the-compat-api), which knew only changes of the schema and refills.

**Cost.** A program that deletes a parent with its children in such a batch must change its mode.

**Test.** `clients.TestTheServerlessClientsMigrateKeepsTheChildrenOfADeletedRow`.

**Found by.** The author of the refusal for refills.
