# Keys and scheduling as parts of their own

**Problem.** `database` had 69 files in one package. Its executor had 52 fields, and the scheduler's state was spread over `Manager`, the tenant and the executor.
`dispatch` and `write` had 88 lines each. Work on speed and a feed of changes both have to enter this code.

**Keys.** `keys.Table` took what `keyTable` had, less its pointer to the `Manager`: it gets a clock and a lifetime. Export, import and restore had each built a
fake `Manager` to use it, and now call a function. Which calls may have a key stays in `database/idempotency.go`, since that needs streams.

**Scheduling.** `scheduler` has the workers, ready lines, bursts, threads, both pacers and the signs of overload. A database is a `Slot` to it.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Its lock | It shares the `Manager`'s | One of its own would add a lock to every call and two to every turn, and admission reads both states at once. Whoever shards `Manager.mu` can give each shard a `Scheduler` |
| How it knows a database and a call | Type parameters | Interfaces need an assertion for each call that leaves an inbox |
| The heuristics | Unchanged | They are for measurements to judge. `NoBursts` turns the gathering of calls off for such a comparison |

The alternatives were not built. The tests of bursts, lines and patience used to reach into a running `Manager`, and now set a clock and need no SQLite.

**`dispatch` and `write`.** `dispatch` is a list of steps, each of which may deal with the call. `write` is execute, reserve, record, admit, and then keep or take back.
Whatever must commit with a call goes into `record`, or into `executor.recordCommit` if the call goes on after a commit.

**Cost.** None that we could measure. The package's benchmarks ran alternately on three CPUs of a machine with a load of 40 to 70. Each cell has µs of CPU for one call, in each run.

| | Before the keys moved | After | Before scheduling moved | After, with the split |
|---|---|---|---|---|
| `Posting/round=40` | 81.8, 79.5, 77.0 | 77.3, 69.9, 73.6 | 64.0, 72.3, 70.9 | 75.1, 69.3, 66.7 |
| `Read/rows=1` | 10.3, 13.9, 13.6 | 13.0, 13.1, 12.4 | 13.2, 13.6, 11.6 | 13.6, 10.5, 13.1 |
| `KeyedWrites/rate=0` | 59.8, 57.9, 51.6 | 71.0, 54.0, 64.8 | 55.6, 48.6, 54.3 | 57.4, 55.7, 52.0 |
| The same, four more runs, sorted | 47.6, 51.5, 57.7, 67.0 | 51.9, 54.7, 55.3, 62.2 | 53.4, 58.1, 59.5, 63.8 | 47.5, 58.6, 61.8, 67.0 |

One build varies by up to two fifths, so these runs would not show a change of a few percent. A keyed write makes 31 allocations in all four builds. In a profile of 100,000 of them,
the new search for rows in a result, `Enqueue` and `EndTurn` each had one sample in 598. The first column to the second includes [the new uses of keys](keys-on-streams-and-transactions.md).

An earlier comparison, under a load of 90 and across unrelated commits, had keyed writes at 56 to 60 µs before, 59 to 70 with the keys moved and 67 to 71 with both, and postings unchanged.
That looked like a cost, and is why the last row was run. It did not come back.
