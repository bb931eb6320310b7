# A creation whose migration failed answered like a sound one

Status: fixed

**How it showed.** A file passed its trial on firms with invoices, and failed on each new one. Their sign-ups got 201, and a database that lacked a table.

**Cause.** Only the command looked for a failure afterwards, and it exited 0.

**Fix.** A creation, import or fork answers [422, `MIGRATION_FAILED`](../decisions/unknown-past.md#a-creation-whose-migration-fails).

**Test.** `cli.TestACreationWhoseMigrationFailedIsAnError`.
