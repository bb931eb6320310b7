# A key passed for work that had not been done, or was dropped

Status: fixed

**Found by.** The tester of the drivers, and the one who played a new user.

**How it showed.** Five ways.

- GORM's `Save` spent its key on an `UPDATE` of no row, and was then told that its `INSERT` had been done before.
- pandas 1.5 committed `CREATE TABLE` under `once`, had its rows refused as "not applied", and the repeat returned false.
- A task that outlived a failed `once` committed a note under its key, and the payment was never made.
- `with_key` did nothing in a transaction that a read had begun, so each repeat paid again.
- `once` raised "not applied" after its commit, when SQLAlchemy read the row back.

**Cause.** A key went to whichever write or transaction asked first, and nothing looked at what the rest of the work did.

**Fix.** See [the decision](../decisions/key-stands-for-all-of-its-work.md). A transaction that changes no row leaves the key free. One that follows the commit may read. A second write is refused and recorded, so that repeats are "partly applied" too. A write after a rollback, after the end of failed work, or in a transaction without the key is refused.

**Test.** `drivers.TestCasesOfAllClients`, `orms.TestGORM`, `test_a_write_belongs_within_the_block_of_its_key`, `test_a_session_reads_back_what_once_has_committed`.

**Cost.** A repeat of a transaction that has committed takes one more call, a read. Work that changes nothing takes two more.
