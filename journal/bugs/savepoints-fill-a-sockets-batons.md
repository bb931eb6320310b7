# A read-only token kills a node with savepoints on a socket

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A read-only token stored `SAVEPOINT a` with a comment of 1 MB on each of three sockets, and ran it once on each of their streams.
A node of 3 GiB was killed within 17 s. With `SELECT 1` in its place it peaked at 124 MiB.

**Cause.** A read-only transaction that has had no statement [lives in its baton](wrong16-snapshot-taken-at-begin.md), which carried the whole text
of the `SAVEPOINT` that began it. A socket keeps the baton of each stream, and counted a stream as 256 bytes.

**Fix.** The baton has only the keyword and the name, and that name can have 128 bytes. A socket counts a stream as 512 bytes.

**Test.** `database.TestASavepointLeavesItsBatonSmall`.

**Cost.** A `SAVEPOINT` with a longer name, outside a transaction, gets `SQLITE_TOOBIG`. The form of a baton is the same.
