# A statement that compiled many patterns took no turns meanwhile

Status: fixed

**How it showed.** With a new pattern in each row, only SQLite's own steps led to a look at the clock.

**Cause.** Only a long match asked whether to stop or wait.

**Fix.** Each compilation does.

**Test.** `pattern.TestACompilationIsFollowedByAChanceToStop`.

**Found by.** A fixer of `REGEXP`, from the code.
