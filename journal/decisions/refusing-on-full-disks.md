# Refusing writes on full disks

**Problem.** A full disk takes the writes that make no file larger, so each write was run, and undone if it had. An undo drops the connection, with its
statements and its index of keys. At month end that took every CPU, and the reads starved.

**Options.**

| | For | Against |
|---|---|---|
| After an undo, refuse for 2 s every call without the word DELETE, DROP or VACUUM | A prototype served 99.96% of the reads | An `UPDATE` that empties a column makes room too. With thousands of databases, one undo each in 2 s is still most of a CPU |
| Keep the connection through an undo | It would also help interactive transactions, whose growth shows only at `COMMIT` | SQLite's cache and the index of keys must both be taken back. Each refusal still costs a whole write. Not built |
| **Remember the statements that were undone, without their values** | Knows no words. Any other call is tried at once | A call like an undone one waits for its retrial, although it might fit |

A remembered kind is tried again if it is under half the size, if the database has freed a page since, or as one of a node's twenty retrials a second.
So a quiet node tries every call, as before, and a busy one wastes a bounded part of its CPU however many databases it has.

**Measured** with `--phases fill/10s` on five secure reference nodes at 15,000 writes/s and a quarter of the size, on a crowded machine. One run each, all audited.

| | Reads served within 150 ms | p99 of refusals | p99 holds in every second, after room returns |
|---|---|---|---|
| Before | 3.7% | 8,356 ms | from 16 s |
| Kinds are remembered | 75.2% | 2,720 ms | not within 30 s |
| And [leaders stay](../bugs/nearly-full-disks-pile-leaders-on-one-node.md) while the disks fill together | 99.99% | 28 ms | from 1 s |

The second step was not foreseen. Nodes measure their disks at different moments, so the first to notice handed all its leaders to mates that were as full, and the same happened in reverse.
The last row also has other changes of that hour, none of them about full disks.

**What is left.** Interactive transactions are still run to their `COMMIT` and undone. That was not measured.
