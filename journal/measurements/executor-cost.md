# What a call costs around SQLite

Near saturation, on three nodes, a write cost 147 µs: SQLite's own code 21, `database` 11, the binding 7, `route` 5, `hrana` 3. No function of `database`, `route` or `hrana` had over 1.6.
The floor for all but SQLite is about 5.

`BenchmarkPosting` in rounds of 400, with the three builds sharing one CPU of a busy machine, four runs each. That sharing makes all of them dear.

| | µs a posting |
|---|---|
| Before | 128, 119, 134, 143 |
| With the changes below | 113, 108, 123, 126 |
| And SQLite without shared caches, page statistics, its full memory fence and symbol interposition | 116, 110, 122, 127 |

The compile options had gained 2 µs in a prototype. Here they gained nothing, so the build has none. The changes were timed together; beside each is what its function had in the profile.

| Change | µs |
|---|---|
| A worker reads its thread's clock once, and not for each keyed call | 0.9 |
| Plain strings and whole numbers in a known shape skip the general scanner | 1.2 |
| A stored text is classified once, and keywords are told by their first letter | 0.7 |
| The router uses a finished call's memory again. The benchmark has no router | 1.6 |

**Not built.** A whole batch in one crossing into C would save what the crossings cost, 1.3 µs, and needs a second executor. One transaction a turn gained 1 µs in a prototype, and 4 with one copy of each page,
but one failed call would run its whole turn again.

## The other ways in

Three nodes at 4,000 calls a second, where the pace spends spare CPU, so only the differences count. One run, before these changes, in µs of CPU a call.

| | HTTP | WebSocket | As the native client | As the serverless client |
|---|---|---|---|---|
| A posting | 472 | 520 | 505 | 493 |
| One row | 386 | 409 | | |
| 50 rows | 350 | 420 | | |
| 50,000 rows, 13 MB | 133,000 | 153,000 | | |

A socket's largest cost was a write for each of three answers. Those that are ready together now share one. With other programs on the same CPUs a posting then took 331, 320 and 334 µs
against 378, 317 and 326, which shows no gain. A large response's buffer now doubles, where it grew by a quarter; that gain was lost in the noise too.

The native and serverless clients still go through `net/http`. The native one's every call counts towards [telling a lost connection](../bugs/native-client-stays-in-its-transaction.md), and both read through cursors,
which the fast path does not serve.
