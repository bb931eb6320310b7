# The serverless client's `compat` API swapped named arguments, and its `migrate()` emptied children

Status: fixed

**How it showed.** `VALUES (:payer, :payee)` with `{payee: 'bob', payer: 'ann'}` stored bob as the payer. A `migrate()` that copied a table, emptied it and filled it again lost every row of its child. `@libsql/client`, which that API imitates, does neither.

**Cause.** Its `execute()` sends an object's values as positional arguments. Its `migrate()` is `batch(..., "write")`, and sends no PRAGMA.

**Fix.** [Both are refused](../decisions/stock-clients.md#the-compat-api).

**Test.** `database.TestTheServerlessClientBindsNoNamesByPosition` and `TestTheServerlessClientsMigrationSetsOffNoAction`, each with its sound uses.
