# One tenant's read transactions can stop the export and repair of others

Status: fixed

**How it showed.** While one tenant kept read transactions open, every export, verification and rebuild of another, busy
database failed.

**Cause.** All snapshots of a node share 128 MiB for replayed pages (`pages/snapshot.go`), and the one that would pass
that fails, however little it has. Exports, verifications and the copies that rebuild a replica read snapshots too.

**Fix.** Copies have a budget of their own, which no tenant's SQL can take. Among tenants, [the one that holds the most](crash6-snapshots-keep-memory.md) gives way.

**Test.** `pages.TestOneDatabasesSnapshotsLeaveRoomToCopyAnother`.

**Cost.** The two budgets together may take 256 MiB instead of 128.

**Found by.** The search for bugs in 31ebb87.
