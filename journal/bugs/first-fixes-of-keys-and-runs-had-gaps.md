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
| Django's `atomic()` still hid a loss if it ran within an `except` block | Any exception under way counted as the block's | It is compared with that at the `BEGIN` |
| `PRAGMA user_version` was applied in work that was "not applied" | No PRAGMA counted as a write | That and `application_id` do |
| New: a transaction that changed nothing, and committed after its `withKey` or `with_key`, left the key free | Nothing followed to spend it | It spends the key itself |
| New: in Go, a repeat with the same `WithKey` context marked whole work as "partly applied" | It looked like a second write | It is a repeat if its first statement and first write are the same but for times. Going by the function, or the place of the call, would take each chunk of a load for a repeat |

**Test.** Five more cases of `drivers.TestCasesOfAllClients`, and tests in each language for the rest.

**Left as breaks.** In Go, a repeat with the same `WithKey` context and a new random argument counts as a second write, a bare `BeginTx` that changes nothing leaves its key free, and a `DATE` scans into a string with a time of day. In TypeScript, a PRAGMA that stands at a commit reaches the client's other callers. The changelog has them all.

**Seen by the tester, and not followed up.**

- An outer `withKey` says "not applied" of an error after an inner one has committed. With two databases under one key, work that changes nothing spends it only in the last.
- Outside `retry`, the text of an `OR FAIL` in an open transaction says "is committed". A Python script with a savepoint under `with_key` commits its first part before the rest is refused as "partly applied".
- By the code: if a rescue renames the cluster while a client's only given node is dead, that client never uses the others.

**What held.** The tester ran all three clients at once under kills, pauses and a lossy relay: 27,000 calls on new nodes, 5,600 on nodes of 0.2.0, and 11,000 through an upgrade. None was lost, doubled or halved.
