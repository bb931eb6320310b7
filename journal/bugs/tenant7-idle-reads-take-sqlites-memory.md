# One tenant's idle reads took the memory that all connections share

Status: fixed

**How it showed.** A read-only token left 256 transactions open, each with large compiled statements. Another database's write of
20 MB then failed.

**Cause.** A reader kept its statements and pages between calls, and a database had no share of the 1 GiB.

**Fix.** A reader that has over 1 MiB when its call ends drops its statements and pages. What cannot be dropped, such as the schema and
savepoints, comes out of a share: one database's readers together may borrow a quarter of the pool.

**Test.** `database.TestIdleReadsLeaveMemoryForOtherDatabases`.

**Cost.** A transaction on a snapshot that reads much compiles its statements again in each call. One database's reports get
`NOT_APPLIED` once they need about 256 MiB between them. Several hostile tenants together can still fill the pool.

**Found by.** The search for bugs in 31ebb87.
