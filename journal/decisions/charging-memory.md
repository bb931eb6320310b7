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
