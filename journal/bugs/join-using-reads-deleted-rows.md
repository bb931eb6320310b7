# A join with USING read deleted rows

Status: fixed

**Found by.** The tester of access.

**How it showed.** A read-only token ran `SELECT record FROM libsql_flotilla_keys FULL JOIN (SELECT NULL AS record) USING (record)`, and the same for a full-text index. Both gave deleted text.

**Cause.** SQLite builds the column references of `USING` and `NATURAL` without asking the authorizer.

**Fix.** SQL that joins by name may not name such a table. A view or trigger that does, as an import or a rename can leave it, is barred with all that names it (`sqlite/joins.go`).
We did not go by the opcodes of `EXPLAIN`: that compiles every statement twice, and misses a full-text table, which compiles the query on its content view as it runs.

**Test.** `sqlite.TestAJoinByNameReadsNoHiddenColumn` and `TestNorDoesAJoinByNameThatIsStored`.

**Cost.** One scan of `sqlite_schema` for each connection, and one more pass over each statement that is compiled. A database with a view that joins a table like `sensor_data` by name pays the scan after each change of its schema.
