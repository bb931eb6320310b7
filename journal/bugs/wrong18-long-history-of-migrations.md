# Once migrations added up to 32 MiB, new databases got no schema

Status: fixed

**How it showed.** After a restart of all nodes, new databases got 201 and stayed empty, and every call about migrations got
503.

**Cause.** A node read all the SQL that it had not seen in one result, which has a limit. A creation did not log the error.

**Fix.** The list is read without the SQL, which is fetched eight files at a time and kept even if the reading is cut short.
A creation that cannot read the list logs that.

**Test.** `migrate.TestANodeThatStartsReadsALongHistory`.

**Cost.** Two more reads of the root when a node first sees a migration.

**Found by.** The search for bugs in 31ebb87.
