# A call that was "not applied" left rows for the next commit

Status: fixed

**Found by.** Three testers, each by `executemany`.

**How it showed.** The third of four rows broke a constraint. The program caught that and committed, and the first two were stored. Batches, scripts and `INSERT OR FAIL` did the same within a transaction, in all three clients.

**Cause.** Only a call outside a transaction was undone as a whole.

**Fix.** Several statements that may write run between a savepoint and its release, in the same call, and are rolled back to it after an error. If they have savepoints or a `BEGIN` of their own, the transaction is given up instead.
`OR FAIL` is meant to keep its rows, so a node says that it has, and the outcome is "partly applied". That needs a leader of this release. If the error ends the work of `transact` or `retry`, it is "not applied" again.

**Test.** `drivers.TestCasesOfAllClients`, `test_executemany_leaves_nothing_to_a_later_commit`.

**Cost.** Two more statements in such a call, and one more call after an error.
