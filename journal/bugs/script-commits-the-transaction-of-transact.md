# In Python, `executescript` committed half of the work of `transact`

Status: fixed

**Found by.** The tester of the drivers.

**How it showed.** The work inserted a debit, and a credit by a script. `once` raised "not applied" with the debit stored, and its repeat returned false.

**Cause.** A script commits the open transaction first, as in `sqlite3`. So did `with db:`, `commit()` and a change of `isolation_level`.

**Fix.** Within `transact` all of those wait for the end of the work. That may not have effects outside the database anyway, so nobody can see the difference, unless it then rolls back: that fails the whole. After any rollback there, the work can write no more.

**Test.** `test_the_work_of_transact_is_one_transaction`.
