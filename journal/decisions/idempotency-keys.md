# Idempotency keys

**Problem.** A key must survive exactly what its write survives, half of all postings carry one, and
ten minutes at 40,000/s is twelve million of them.

**A reserved table, in the same delta.** After a keyed call has changed the file, a second SQLite
transaction appends a row, and both are sealed together. Putting the row in the tenant's own
transaction would save a commit, but the result to be stored is not known until that has ended.

**No index in the file.** A unique index on a random key dirties a random page for every row, on
three replicas. Rows are appended at one end and deleted from the other, and the leader keeps a hash
map, built when a tenure first meets a key.

| Measured | |
|---|---|
| Stored per key (`bench month-end --phases keys`) | 69.6 bytes |
| Building the map (`BenchmarkLoadKeys`, 200,000 keys) | 0.4 µs a key, 79 ms in all |

The map is what a failover pays for: each database that moves reads its keys once.

**Summaries.** That was [too slow](failover.md). Now every 1,024th row holds the hashes of the 1,023 before it,
and a new leader reads only those and the newest rows: 0.06 µs a key, 12 ms for 200,000, most of it Go's
map. It costs eight more bytes a key. A summary is an ordinary row, so it expires just after its keys, and a
span from before there were summaries is read row by row. A second table and a hand-made hash table were
considered and not built.

**The result is abbreviated, not compressed.** A posting's response is some 900 bytes of boilerplate
around a few row ids. JSON has no bytes below 32, so those stand for 24 fixed phrases. A general
compressor was not tried.

**Expiry uses no wall clock.** The table has a clock of its own, stamped on each row with the id of
the process that wrote it. A tenure continues from the last row, and adds the time since then only
if this same process measured it. So no jump can shorten a key's life, and a failover or restart
lengthens it. Counting only time within tenures was rejected: a database that wakes for three
seconds a day would keep its keys for half a year. Keys are deleted by later keyed calls, 256 at a
time, so an idle database does no work and keeps its last few.

**Edges.** A call that changed no byte recorded no key, which [was wrong](one-outcome.md). A database at its size limit still takes the
key's row, or a keyed `DELETE` could not make room. A key on a call that does not open and close its
own stream is a bad request: ignoring it would be unsafe, since the router runs keyed calls again.

**After the ten minutes** a key is [kept for a day without its result](spent-keys.md).
