# A full response refused its batch's `ROLLBACK`, and later writes were lost

Status: fixed

**How it showed.** With `@tursodatabase/serverless`, a batch of many small reads passed 32 MiB and failed. The next writes on that connection
succeeded, and were never in the database.

**Cause.** The steps that were skipped carried the response over its limit, and then every statement was refused, also the batch's own `ROLLBACK`.
The client saw that a transaction was open, and sent its later writes into it.

**Fix.** The `ROLLBACK` of an open transaction runs however full the response is.

**Test.** `database.TestAFullResponseLetsItsBatchRollBack`.

**Cost.** None known.

**Found by.** A tester of the clients.
