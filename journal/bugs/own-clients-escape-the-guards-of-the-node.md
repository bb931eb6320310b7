# Our own clients cascaded with foreign keys off, and stored wrong counters

Status: fixed

**Found by.** The tester of the drivers.

**How it showed.** A TypeScript batch, and SQLAlchemy after a `CREATE`, sent `PRAGMA foreign_keys = OFF` inside a transaction that the client had begun, and a refill deleted all children. A default of `last_insert_rowid()` stored 0 in TypeScript, and `flotilla sql` stored an earlier id after a write with a result of over 32 MiB. A TypeScript batch or transaction forgot its other PRAGMAs.

**Cause.** Nodes guarded only other clients. Ours looked for the counters' names in the text, which misses views, triggers and defaults. The Go client dropped the baton of a cursor.

**Fix.** After an `OFF` that SQLite has ignored, a node refuses the actions of foreign keys on that stream until it hears `ON`. Refusing the PRAGMA itself would have stopped Django's `loaddata`, Drizzle's migrator and goose, which send it there and come to no harm.
A call names the counters that its stream lacks, and the node refuses a statement as it reads one. A call whose bytes must be the same in every process names none, and lacks both. The clients' look at the text stays, since a leader of 0.2.0 has no such guard. The TypeScript client keeps the PRAGMAs that stand at the commit of a batch or a transaction.

**Test.** `database.TestOurOwnClientSetsOffNoActionAfterAnIgnoredOff` and `TestOurOwnClientReadsNoCounterThatItsStreamLacks`, `drivers.TestCasesOfAllClients`, `TestGo/shell`.

**Cost.** A cascade that is meant, after such an `OFF` with no `ON`, is refused too. The guards begin once a database's leader has this release.
