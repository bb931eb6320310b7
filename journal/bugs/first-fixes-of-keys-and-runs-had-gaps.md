# The first fixes of keys and runs had gaps

Status: fixed

**Found by.** The tester of the clients' fixes, within 20 minutes. All took only plain use. "New" ones came with those fixes, and were in no release.

| How it showed | Cause | Fix |
|---|---|---|
| `retry` threw "not applied", and a branch of its `Promise.all` then committed | Only a loss fenced a run | So does an error that has an outcome |
| A payment failed its check before its first write. The record of that took the key, and the repeat skipped the payment | Only a rollback after a write ended the key. TypeScript also missed one by `OR ROLLBACK` | Any rollback after an error does |
| Python's `transact` committed a credit without its debit, after a caught error of `with db:` | A rollback there began a new transaction | The work can write no more |
| `withKey` succeeded twice for a write that a queue had taken out of its context | Nothing looked whether the key was used | Work that makes no call fails |
| `last_insert_rowid()` was stored as 0 behind an `INSERT OR IGNORE` | Any `INSERT` counted as setting it | It is refused while it is 0 |
| Django's `save()` under `with_key` never stored its row | Its `UPDATE` of no row spent the key | The next statement gets a derived key |
| New: Go's `Transact` returned nil without the part behind a `COMMIT; BEGIN` | The first commit passed for the last | A `BEGIN` clears that note |
| New: in Go, work that changed nothing under `Retry` left its key free | Only `Transact` spent it | So does `Retry` |
| New: one TypeScript transaction's `ignore_check_constraints` reached all callers, as did that of a failed batch | Settings were shared as they were read back | Only what stands at a commit is |
| New: a rolled-back `OR FAIL` was "partly applied" | An outcome could only be raised | The run lowers that one |
| New: Python's `once` failed and kept the lock, if a read followed a transaction that changed nothing | The read had taken the key | That transaction spends it |
| New: a session's write after `once` had returned marked the key "partly applied" | Its read-back had begun under the key | A key that is finished denies nothing |
| New: a Python batch with the outermost `RELEASE`, and a script that began with a PRAGMA, committed and said "not applied" | A missing check, and a slip | The first is refused, and the second says so |

**Test.** Five more cases of `drivers.TestCasesOfAllClients`, and tests in each language for the rest.

**Left as breaks.** In Go, a repeat with the very same `WithKey` context cannot be told from a second write, and a `DATE` scans into a string with a time of day. The changelog has both.
