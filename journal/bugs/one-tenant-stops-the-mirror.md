# One tenant's tables stopped the mirror of all

Status: fixed

**Found by.** The testers of the feed and of tokens, and a check of the feed. The cases were `one-tenants-table-stops-the-mirror-for-good` and `one-tenants-many-tables-stall-the-mirror`.

**How it showed.** A table `pragma_application_id` kept the mirror from starting. 400 tables of 100 columns stalled it for over a minute. A table of 1,996 columns kept other firms from adding one. A copy anew of 435 MB held all up for 6 s.

**Cause.** It read a pragma through its function, added and dropped columns one by one, gave them to whoever came first, and rewrote all rows of a copy.

**Fix.** It uses the pragma, and defines a table in one go. The database with the most columns of its own makes way. A copy is compared on another connection, and only what differs is written.

**Test.** `consumers.TestNoTenantsNamesStopTheMirror`, `TestATablesColumnsComeAndGoAtOnce`, `TestTheWidestTenantMakesWay`, `TestACopyAnewWritesOnlyWhatDiffers`.
