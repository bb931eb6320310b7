# `changes()` for each stream

`changes()` and `total_changes()` are functions of our own over SQLite's public counters.
Where a trigger could tell the difference, the connection's count is really set, by changing that many rows.
Nothing is written into SQLite's private memory any more.

**Problem.** Streams take turns on one connection, and each must see its own counters. SQLite has a setter
only for `last_insert_rowid()`. We wrote the other two into its private struct, at offsets found by
experiment at start. It was exact, and no maintainer of SQLite would accept it.

| Option | Outcome |
|---|---|
| Write into the struct | Exact and free, but rests on a layout that nobody promised |
| Functions alone | The first attempt. Wrong in a trigger: a step that changes as many rows as the connection's last statement did leaves no sign, and nothing says when a trigger ends |
| Follow triggers with `sqlite3_trace_v2` | Not built. By the source, it reports that a trigger and each step begin, but not that a trigger ends |
| Set the count before every call | Not built. It takes a write of that many rows, also on a reader |
| A connection for each stream | Not built. An idle stream costs nothing today, and survives a failover |
| **Functions, and set the count only where they could be wrong** | Chosen |

`total_changes()` is a sum, so a difference is exact. `changes()` is the session's unless SQLite's has moved since
the statement began. That can be wrong only inside a trigger, and the authorizer says when a trigger calls it.
Only then, and only if the two counts differ, a temporary table has one row replaced that many times. Once a
stream has written, they are equal until another does.

**Cost.** `BenchmarkPosting/round=40`, nine alternating runs each on a busy machine, in µs of CPU a posting:
median 59.8 before (58.0 to 65.9) and 60.9 after (58.7 to 69.6). The difference is inside the spread, but has the same
sign in six of nine pairs, so up to 1 µs may be real.

**A wrong guess.** I thought that only triggers could tell. Of 500 random histories compared with stock SQLite, one
differed: `DROP TABLE` can run a hidden `DELETE`, which sets the count to zero, and on a connection whose count was
zero already that left no sign. So a drop sets the count first too. A virtual table's own statement that changes no
row could hide in the same way. No history showed that, and SQLite documents only the three verbs as setting it.

**A second one.** In 16 of 150 histories `total_changes()` fell short. A full-text table writes its index at the next savepoint, and SQLite counts those rows.
When that savepoint was one of ours, around a change of the schema, they were left out with the rest of our own work. They are now counted.

**Where stock SQLite is wrong.** Histories 76 and 101 differ in `last_insert_rowid()`: stock's falls to zero at an `ALTER TABLE`. FTS3 and FTS4 write their index at each savepoint,
by running `INSERT INTO docs(docs) VALUES('flush')`, and do not restore the rowid as they do at a commit and as SQLite's documents say. We are right there, but only because that savepoint is ours.
After a `SAVEPOINT`, or in any statement that may have to be undone alone, we answer zero as stock does: in a transaction that has written to such a table, an `INSERT` of several rows stores 0 for its parent's id.
FTS5 has no such fault, and `RETURNING` is not affected.

f13d00f mended it, by tracing the hidden `INSERT` and putting the rowid back. Every comparison with stock SQLite then failed now and then, and its reference needed the same mending.
That was undone, and [later brought back](../bugs/fts4-zeroes-last-insert-rowid.md), since a wrong parent is worse. The reasons for undoing it: the promise is stock SQLite's answers, and a reference that we correct checks less. Unlike [the number below all integers](sqlite-version.md), this fault damages no file.
