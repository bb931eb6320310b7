# An export held deleted rows in a key's result

Status: fixed

**Found by.** It was a known issue.

**How it showed.** After a keyed `DELETE ... RETURNING iban`, exports had the number for ten minutes.

**Cause.** An export erased only the results that had expired.

**Fix.** It erases all, and keeps the keys. A repeat by another writer's token at the database itself still gets the result, since a renewed token needs that.

**Test.** `database.TestAnExportHasNoResultOfAnyAge`.

**Cost.** A repeat at an imported copy or a fork gets `IDEMPOTENCY_EXPIRED`, and not its result.
