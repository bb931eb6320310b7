# Charging what has no known size

The account lends memory before it is taken. But neither a spooled row nor a WebSocket message says its size ahead.

## A spooled row

| Option | |
|---|---|
| Wait until 32 MiB can be borrowed | A dozen slow readers would stop every other cursor for minutes, after its call has committed |
| Put each row's size into the file | A new format, which would wait for `cluster upgrade`, and the readers would still wait for each other |
| Always pass it on in pieces | It needs no memory, but the loss of the node with the file would then often leave half a line before the `error` entry |
| **Read it whole while there is room, and else pass it on in pieces** | Nobody waits, and half a line takes a crowded node and a fault together. It is not JSON, and the `error` entry still follows |

## A body

| Option | |
|---|---|
| Reserve the most that it could need | Twelve slow messages of 40 KB [took the whole budget](../bugs/slow-small-messages-drop-neighbours-results.md) |
| Charge each step | Sixteen messages of 30 MB get 8 MB each, and all wait until they are refused |
| Let one reader at a time pass the limit | One slow client keeps that place for minutes |
| **Grant a step only if the rest of the largest body would fit too** | The banker's algorithm: the last to have grown can always finish. A database that holds under 1 MiB is spared the test |

Only the options in bold, and the reservation, were built.

## Mixes

Nodes of one CPU and 3 GiB, one run each, on a crowded machine. The load had 24 databases with unread and read results of 29 MB, unread cursors, bodies and messages of 30 MB,
unfinished messages, calls of 199,000 requests, and 30 MB of column names. No node was killed, and nothing stayed lent.

| | Peak, MiB | A neighbour's calls of up to 40 KB |
|---|---|---|
| Three nodes, 176 clients, 50 s | 1,428 | 29 of 30 succeeded. One was told that its leader was lost, and three in a row took up to 9 s |
| The same, with rows encoded in pieces | 1,520 | 92 of 93, likewise, and up to 4 s |
| The same on 0.1.0 | 1,857 | 22 of 27, and up to 21 s |
| One node, 44 clients, writes of 220 MB, and 8,700 sockets that fill their allowances, 70 s | 2,291 | All 279 succeeded |

Those sockets alone took 1,070 MiB that is only measured. Charging their allowances would let a flood of sockets shut out a modest one.

## Details that the manual leaves out

These hold for 0.2.0.

### The shares of memory

| | Limit | Beyond it |
|---|---|---|
| One connection to SQLite | 512 MiB; 128 MiB on a snapshot | `SQLITE_NOMEM`, and its transaction is rolled back if it has written |
| All such connections beyond their first 4 MiB, and running calls' results beyond 1 MiB | 1 GiB, a quarter of it for one database's snapshots | `NOT_APPLIED` |
| What open transactions keep of those 4 MiB, beyond 512 KiB each, or 1 MiB on a snapshot | A sixth of the node's memory, a quarter of it for one database's snapshots | `NOT_APPLIED`, and the transaction is lost |
| Writes that need over 1 MiB, until they are in the file | A twelfth of the node's memory, and one write more | The call waits up to 10 s, the oldest first, and then gets `NOT_APPLIED` |
| Bodies and results over 16 KiB | 384 MiB for each. One database gets a third, and no more than it leaves | A body waits 5 s. It is then refused like any call, or with 503 if it has no baton, or its socket closes with 1013. A result is dropped, with `OUTCOME_UNKNOWN` |
| The buffers of [large cursors](../../docs/reference/large-work.md#large-results), at the node with their clients | 256 MiB, or about 370 cursors, and half for one database | The cursor waits 5 s, and then ends early with `OUTCOME_UNKNOWN` |
| Requests, streams and stored SQL of sockets, beyond 64 KiB each. A request counts 16 KiB for its answer, and a fetch 32 | Another 384 MiB, likewise | The socket is not read until there is room. With no request in flight, it closes with 1013 after 5 s |
