# Charging a write once its size is known

## The problem

A database was judged by its last call. So [its first large write](../bugs/bulk-work-that-begins-at-once.md) went into the log however little room was left,
[a read](../bugs/bulk-writers-escape-their-line.md) made the next one a first again, and a small write after a large one was refused. Two rules that remembered for longer
starved a busy database for 36 s: a call that is refused never runs, so nothing could correct the guess.

## The rule

Every write runs. If it has changed over 256 KiB, it is charged to the room that the log and memory have before writes would be rationed. Without room it is undone, and its database
may not write until it has paid that off, at 4 MiB a second. One large write may overdraw, so any size fits in the end. While there is no room, large writes go on at 4 MiB
a second, at most one a second and at least one in ten, or small writes could keep them out for ever. A posting pays one comparison.

Only the place in the line is still a guess, and it refuses nothing by itself. A write within 10 s of its database's last bulk work gives up its turn, and stands with the bulk work. Reads never do.
The count of bulk writers, their turns of one a second and the node's "tight" signal are gone.

| Option | |
|---|---|
| Undo every large write as soon as the node rations at all | Not kept, and not measured. A write counts 4 KiB for each page, so a tenant whose ordinary writes touch 64 pages would stop at a share of 0.99 |
| A fair share of bytes for each database | Not built. It needs each database's demand, and the checkpoints' forecast works in shares of writes |
| Charge large writes to the room, and let them take their turn in the ration | Built |

## Measured

One node on one CPU of a busy machine, data in memory, a log of 128 MiB. For 15 s, 100 databases each read and then rewrite 2 MB, all beginning at once. A neighbour
writes one row, and pauses for 20 ms. Three runs each, in turn.

| | Before | After |
|---|---|---|
| Small writes acknowledged | 95, 58, 69 | 330, 319, 191 |
| Refused | 34, 16, 40 | 0, 0, 0 |
| Their median, ms | 10, 90, 29 | 20, 21, 33 |
| Their longest, ms | 1135, 1063, 1072 | 517, 629, 1738 |
| Large writes acknowledged | 1106, 1346, 997 | 951, 943, 572 |
| Fewest of one database | 8, 9, 6 | 5, 4, 1 |

So bulk work loses some throughput, to writes that run and are undone and to the neighbour. The charge and the line were not measured apart.
