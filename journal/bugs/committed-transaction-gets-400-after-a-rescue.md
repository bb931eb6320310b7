# After a rescue or a new secret, the repeat of a `COMMIT` that had committed got HTTP 400

Status: fixed

**How it showed.** The answer to a `COMMIT` was lost with two nodes. After the rescue its repeat got 400, which means not applied, although the row was there.

**Cause.** The baton's signature covers the group and the secret, and any baton that failed it was a bad request.

**Fix.** A call that would end a transaction which may have committed gets `OUTCOME_UNKNOWN`, and is told to look in the database. Other calls still get 400, so that pools drop the stream.

**Test.** `database.TestABatonFromBeforeARescueOrANewSecretLeavesItsTransactionInDoubt`.

**Cost.** The stream itself never learns the outcome.

**Found by.** The tester who checks the record of clients' requests.
