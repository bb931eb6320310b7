# The scope observe saw tenants' values

Status: fixed

**Found by.** The tester of access.

**How it showed.** A failed migration's message quoted an account number from a trigger's `RAISE`. In `observe-sees-values-in-double-quotes`, the list of queries and the log showed the values of `IS NOT "a"`, `BETWEEN` and three more forms.

**Cause.** Text that a tenant or SQLite wrote was shown unless it was known to be a value.

**Fix.** It is hidden unless it is known to be a name. A scope gets only a failure's SQLite code, a failed drill no longer quotes SQLite (that has no test), and double-quoted text stays only where nothing but a name can stand.

**Test.** `security.TestOnlyAnAdminTokenSeesWhatADatabaseSaidToAMigration` and `sqltext.TestRedactLeavesNoValue`.

**Cost.** A quoted column without its table shows as `?` in the log of slow statements.
