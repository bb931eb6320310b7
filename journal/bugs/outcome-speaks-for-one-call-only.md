# `retry` and `Transact` reported what was not so

Status: fixed

**Found by.** The tester of the drivers.

**How it showed.** Four ways.

- Django rolled a lost transaction back in silence after the work had caught an inner block's error, and `retry` returned with nothing stored.
- `retry` started over while the first run's other transaction went on and committed, so that was stored twice.
- Go's `Transact` said "not applied" if its function had committed.
- A repeated `COMMIT` in Go, with a context that had ended, said "not applied" of one in doubt.

**Cause.** A run knew only two flags, which were read only after an error. Each error kept the outcome of its own call.

**Fix.** Each run has a record of what is committed, in doubt, lost and under way. A loss fences a run that can still start over, and the next begins only when all its calls have ended. The record is read after a normal return too, and an error that leaves the work gets the outcome of the whole.
Django's `atomic()` also raises by itself if its transaction is lost, since that needs no `retry` to go wrong.

**Test.** `drivers.TestCasesOfAllClients`, `test_atomic_does_not_return_if_its_transaction_is_lost`, "a run is not repeated while a transaction of it may commit", and in `clients/go` `TestTransactKnowsWhatItsFunctionHasEnded` and `TestACommitThatIsAskedAgainStaysInDoubt`.

**Cost.** Work that treats a transaction as optional now runs again if that is lost.
