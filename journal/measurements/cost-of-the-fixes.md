# What the fixes since 0.1.0 cost

e1b777e9 and 96cd3a9f ran alternately on one quiet machine of 32 AMD EPYC cores, with five nodes of one CPU each and their data in memory:

    flotilla bench month-end --scale 0.25 --secure --backup --dir /dev/shm --rate 15000 --duration 30s

| | e1b777e9 | 96cd3a9f |
|---|---|---|
| CPU for a write, µs | 271, 270, 272 | 271, 271, 271 |
| p50, ms | 13.1, 9.5, 10.3 | 9.7, 9.9, 9.1 |
| p99, ms | 72.7, 52.0, 56.3 | 60.7, 62.0, 58.6 |
| Log of the worst node, MB | 268, 271, 273 | 294, 295, 293 |
| The whole run, with making and auditing 6,000 databases, s | 94, 92, 90 | 101, 100, 98 |

Every audit passed. The steady load shows no cost but a log that is 8% larger. The rest of the run takes some 8 s longer, which was not traced.
Reference nodes, the full size and faults were not measured.
