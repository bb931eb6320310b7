# `migrate` left out a file such as `U2__code.sql`, and exited 0

Status: fixed

**How it showed.** A folder had `V1__tables.sql`, `U2__code.sql` and `V3__index.sql`. The second never ran, and nothing named it.

**Cause.** Under Flyway such a file is an undo half. Under refinery it is a migration.

**Fix.** It is refused unless the folder has a `V` file of its version. A look for other silent omissions found two: an unnumbered file such as `seed.sql.txt` is now refused, and SQL in a subfolder where goose, dbmate or drizzle-kit would not look gets a note.

**Test.** `migrate.TestDirectoriesOfOtherTools`.
