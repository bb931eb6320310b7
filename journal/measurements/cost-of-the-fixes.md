# What the fixes since 0.1.0 cost

e1b777e9 and a later build ran alternately on one quiet machine of 32 AMD EPYC cores, with five nodes of one CPU each and their data in memory:

    flotilla bench month-end --scale 0.25 --secure --backup --dir /dev/shm --rate 15000 --duration 30s

| | e1b777e9 | 96cd3a9f | e1b777e9, again | 820fc8e5 | e1b777e9, a third time | 5771b8ad |
|---|---|---|---|---|---|---|
| CPU for a write, µs | 271, 270, 272 | 271, 271, 271 | 289, 266, 268 | 277, 274, 274 | 277, 270, 262 | 266, 269, 271 |
| p50, ms | 13.1, 9.5, 10.3 | 9.7, 9.9, 9.1 | 31.2, 7.8, 8.6 | 14.5, 11.6, 11.6 | 17.2, 9.1, 7.0 | 7.9, 8.9, 10.2 |
| p99, ms | 72.7, 52.0, 56.3 | 60.7, 62.0, 58.6 | 177, 56.6, 46.3 | 110, 69.1, 53.0 | 89.1, 45.3, 28.0 | 76.8, 49.9, 60.7 |
| Log of the worst node, MB | 268, 271, 273 | 294, 295, 293 | 258, 277, 279 | 282, 276, 279 | 262, 269, 282 | 282, 291, 273 |
| The whole run, with making and auditing 6,000 databases, s | 94, 92, 90 | 101, 100, 98 | 97, 91, 88 | 103, 97, 97 | 92, 88, 86 | 97, 92, 98 |

Every audit passed. By the medians, 5771b8ad takes the same CPU for a write, and 15 ms more at p99, which is within the spread of e1b777e9's runs.

## After the last fix

Three runs of each, and then four more because one of the three was bad:

| | e1b777e9 | a3dc26c5 |
|---|---|---|
| CPU for a write, µs | 281, 263, 264; 272, 272, 267, 272 | 276, 270, 295; 264, 267, 283, 273 |
| p50, ms | 21.1, 7.1, 7.1; 13.4, 9.7, 8.4, 10.8 | 12.7, 8.3, 38.7; 7.5, 7.7, 19.6, 10.4 |
| p99, ms | 127, 36.4, 33.3; 89.1, 52.5, 37.4, 56.1 | 89.6, 57.1, **missed**; 48.9, 37.4, 82.9, 63.7 |
| Log of the worst node, MB | 262, 276, 288; 272, 274, 275, 277 | 280, 275, 272; 289, 285, 288, 277 |
| The whole run, s | 86, 89, 95; 92, 89, 87, 88 | 100, 92, 123; 89, 94, 106, 95 |

Every audit passed. By the medians, a write takes 273 µs against 272, and p99 is 64 ms against 53.
The run that missed the target acknowledged half of the warm-up's writes, and then refused 5,899, or 1.3%. Its CPUs waited 6.7 s for their host, where 1 s is usual. But another run held the target with 25 s of that, so the cause is not known.
The whole run takes 6 s longer, which was not traced. Reference nodes, the full size and faults were not measured.

## The first fixes of 0.3

94e788b1 and 8aca6485 ran alternately at full size, on a quiet machine of 32 cores. Backup and the feed were off, and every audit passed.

    flotilla bench month-end --reference --secure --warm-up 10s --phases steady@15000/20s,kill@15000/10s

| | 94e788b1 | 8aca6485 |
|---|---|---|
| p50, ms | 16.9, 8.8, 9.6 | 9.7, 9.2, 13.1 |
| p99, ms | 51.7, 18.0, 19.5 | 18.9, 19.2, 34.8 |
| CPU for a write, µs | 290, 284, 287 | 288, 285, 293 |
| Busy databases wrote again after the kill, ms. The bar is 300 | 186, 172, 243 | 182, 255, **348** |
| p99 of the worst 10 s around it | 58, 74, 104 | 61, 62, 131 |
| The machine's CPUs waited for their host, s | 16.5, 1.6, 2.1 | 6.1, 1.9, 3.7 |

The steady phase is the same. Three runs cannot say whether the kill has become slower.
