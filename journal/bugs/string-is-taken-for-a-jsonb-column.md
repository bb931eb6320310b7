# An index was refused for a string that spelt the name of a JSONB column

Status: fixed

**Found by.** A tester of [the fix for indexes on JSONB](jsonb-has-more-than-one-form.md), which caused it.

**How it showed.** A table had `doc AS (jsonb(a))`. An index on `a ->> 'doc'`, or with `WHERE kind = 'doc'`, got `SQLITE_AUTH`, though neither reads that column.

**Cause.** SQLite takes a string for a name in some places, so the check did so in all.

**Fix.** A string that follows `=`, `<`, `>`, `||` or an arrow is no name. Others, as in `IN ('doc')`, still count.

**Test.** `sqlite.TestNoIndexHoldsJSONBThatDependsOnHowItsTextWasMade`.

**Cost.** None.
