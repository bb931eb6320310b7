# Early releases of the serverless client get none of its guards

Status: open

**Found by** the tester of clients.

**How it shows.** With `@tursodatabase/serverless` 1.2.3, the compat API swaps named arguments, and a `"write"` batch that fails keeps its other statements. With 1.1.3, the rest of a transaction commits by itself after a lost request.

**Cause.** The faults are the package's. It does not name itself, and a node knows it by the probe with which later releases end each call.

**What is mended.** 1.4.0 was known, but sends its `migrate()` to a cursor, where the guard did not look (`database.TestNorDoesItOnACursor`).

**Why the rest stays.** The calls of 1.1.3 and 1.2.3 were captured. Each is a plain Hrana cursor or script with no header of its own, as any program may send it, and their `"write"` batch has no `BEGIN` at all.
To refuse those bytes would refuse programs that follow the protocol.

**Test.** `workaround.TestAnEarlyServerlessClientIsGuarded`, expected to fail.
