# The release against PostgreSQL, d1d15c9 and the baseline

All runs are at half size, on 32-core AMD EPYC virtual machines that ran nothing else. Each table had a fresh machine, so compare only within one.
A step reads "writes/s (how long it ran): p50 in ms, p99 in ms, CPU µs a write". A step that cannot hold may end early. Security and backup are off unless named.

## In memory

    half="--scale 0.5 --dir /dev/shm"
    flotilla bench month-end $half --rate 25000,30000,35000,40000 --phases steady@1000/10s,steady@15000/15s,ascend/60s
    go run ./tools/postgres-bench $half --warm-up 0 --rate 10000,12500,15000 --phases steady@7500/20s,steady@1000/10s,ascend/60s

The older commits ran under their own generators, with `search` changed to step up likewise. Three clusters ran at once, on ten CPUs each, and took turns on those.

| | Release (0e89cfe) | d1d15c9 | PostgreSQL 15, two runs | b1bc904 |
|---|---|---|---|---|
| Highest rate that held for 60 s | under 25,000; 30,000; 30,000 | under 20,000; 20,000; 20,000 | 10,000; 10,000 | 7,500 each time |
| p50 at 1,000/s, ms | 3.5, 3.4, 3.5 | 2.8, 2.4, 2.6 | 1.3, 1.3 | 19, 20, 20 |
| p50 at 15,000/s, ms | 35, 13, 11 | 27, 15, 15 | not reached | not reached |

That is 1.5 times d1d15c9 and 3 times PostgreSQL, against targets of 1.6 and 3.2. The steps are coarse: d1d15c9 nearly held 25,000/s, where a write cost it 183 and 188 µs, and the release 174 and 177.
The median missed its 10 ms at 15,000/s, and a node's memory its 1.5 GB, with 1.7 and 1.6 in the runs that reached 35,000/s.
Neighbours cost much: the last run, with backup, had the fewest and was the fastest, so it does not show backup's cost.
PostgreSQL's first step is its warm-up. Security, transactions, the wide shape and nodes of four CPUs were not run.

| Run | Steps | Audit |
|---|---|---|
| 0e89cfe | 1,000 (10 s): 3.5, 14.3, 1379; 15,000 (15 s): 35, 135, 291; 25,000 (2 s): 169, ∞, 232 **missed** | passed |
| d1d15c9 | 1,000 (10 s): 2.8, 37, 1608; 15,000 (15 s): 27, 139, 290; 20,000 (22 s): 45, 202, 231 **missed** | passed |
| PostgreSQL | 7,500 (20 s): 7.4, 692, 644 **missed**; 1,000 (10 s): 1.3, 2.9, 1142; 10,000 (60 s): 5.2, 35, 479; 12,500 (7 s): 22, 811, 414 **missed** | passed |
| b1bc904 | 1,000 (10 s): 19.3, 36, 1404; 7,500 (60 s): 25, 132, 492; 10,000 (43 s): 28, 172, 402 **missed** | passed |
| 0e89cfe | 1,000 (10 s): 3.4, 7.3, 1359; 15,000 (15 s): 13.2, 58, 277; 25,000 (60 s): 25, 80, 174; 30,000 (60 s): 40, 141, 151; 35,000 (23 s): 55, 195, 134 **missed** | passed |
| d1d15c9 | 1,000 (10 s): 2.4, 13.4, 1247; 15,000 (15 s): 14.5, 70, 283; 20,000 (60 s): 27, 88, 220; 25,000 (39 s): 37, 193, 183 **missed** | passed |
| PostgreSQL | 7,500 (20 s): 5.1, 518, 632 **missed**; 1,000 (10 s): 1.3, 2.6, 1031; 10,000 (60 s): 5.1, 37, 475; 12,500 (37 s): 8.6, 212, 390 **missed** | passed |
| b1bc904 | 1,000 (10 s): 19.7, 36, 1509; 7,500 (60 s): 25, 112, 484; 10,000 (19 s): 31, ∞, 413 **missed** | passed |
| 0e89cfe | 1,000 (10 s): 3.5, 7.9, 1477; 15,000 (15 s): 10.6, 52, 274; 25,000 (60 s): 32, 130, 177; 30,000 (60 s): 45, 132, 153; 35,000 (12 s): 64, 401, 139 **missed** | passed |
| b1bc904 | 1,000 (10 s): 19.5, 36, 1465; 7,500 (60 s): 25, 104, 487; 10,000 (21 s): 32, 336, 424 **missed** | passed |
| d1d15c9 | 1,000 (10 s): 2.6, 20.0, 1378; 15,000 (15 s): 15.2, 80, 283; 20,000 (60 s): 30, 93, 221; 25,000 (22 s): 41, ∞, 188 **missed** | passed |
| 0e89cfe, `--backup` | 15,000 (10 s): 5.5, 21, 258; 25,000 (30 s): 13.5, 52, 168 | passed |

## On reference nodes

    flotilla bench month-end --reference --scale 0.5 --warm-up 25s --rate 20000,25000,30000,35000 --phases ascend/30s
    go run ./tools/postgres-bench --reference --scale 0.5 --warm-up 25s --rate 7500,10000,12500,15000 --phases ascend/30s

One cluster at a time, a little before the release's last changes. Flotilla held 35,000/s, the highest rate offered, and PostgreSQL 15 held 7,500/s.
Runs of two minutes pay for few checkpoints, and at half size the page cache has room, so this says little about full size.

| Run | Steps | Audit |
|---|---|---|
| PostgreSQL | 7,500 (30 s): 10.4, 29, 480; 10,000 (5 s): 23, 754, 470 **missed** | passed |
| 868cb43 | 20,000 (30 s): 30, 70, 215; 25,000 (30 s): 34, 102, 176; 30,000 (30 s): 39, 97, 150; 35,000 (30 s): 55, 140, 133 | passed |
| PostgreSQL | 7,500 (30 s): 9.9, 26, 454; 10,000 (19 s): 15.2, 680, 425 **missed** | passed |
| 868cb43 | 20,000 (30 s): 15.3, 33, 202; 25,000 (30 s): 26, 64, 171; 30,000 (30 s): 28, 70, 145; 35,000 (30 s): 41, 147, 129 | passed |
| PostgreSQL | 7,500 (30 s): 10.1, 29, 455; 10,000 (4 s): 24, 946, 490 **missed** | passed |
| 868cb43 | 20,000 (30 s): 18.2, 45, 205; 25,000 (30 s): 31, 84, 175; 30,000 (30 s): 37, 126, 149; 35,000 (30 s): 56, 143, 133 | cut short by our time limit: no figure |

## PostgreSQL's settings

On reference nodes, with `--databases 500 --disk-size 13GiB` and 20 or 25 s of warm-up; one run each. The two numbers are `--connections` and `commit_delay`.
Unless a row says otherwise, `shared_buffers` was 750 MB, `wal_compression` lz4 and `max_wal_size` 4 GB. The old defaults were 40, 2000, 512 MB, no compression and a ninth of the disk.

We had guessed that its disks held it back. In every trial it ran out of CPU between 10,000 and 12,500/s, so the settings differ by little more than the noise.
The tool now takes 80, 5000, a quarter of the memory and lz4, which had the lowest p99 and CPU at 10,000/s. Its log gets a fifth of the disk, about 3 GB, so that three fit.
With 6,000 databases and longer steps, above, that missed 10,000/s all the same. In memory its defaults were the best of three, and stay.

| Run | Steps | Audit |
|---|---|---|
| ff1ea5a in memory | 15,000 (10 s): 12.5, 52, 269; 25,000 (10 s): 26, 76, 174; 30,000 (4 s): 45, 198, 155 **missed** | passed |
| PostgreSQL: 40, 0 | 7,500 (10 s): 7.4, 23, 518; 10,000 (10 s): 12.4, 103, 428; 12,500 (10 s): 78, ∞, 391 **missed**; 15,000 (10 s): 950, ∞, 418 **missed** | passed |
| PostgreSQL: 80, 0 | 7,500 (10 s): 7.7, 24, 525; 10,000 (10 s): 15.7, 463, 448 **missed**; 12,500 (10 s): 64, ∞, 418 **missed**; 15,000 (10 s): 823, ∞, 424 **missed** | passed |
| PostgreSQL: 80, 2000 | 7,500 (10 s): 8.3, 26, 509; 10,000 (10 s): 12.8, 188, 441 **missed**; 12,500 (10 s): 16.2, 877, 368 **missed**; 15,000 (10 s): 291, ∞, 398 **missed** | passed |
| PostgreSQL: 80, 5000 | 7,500 (10 s): 10.2, 26, 458; 10,000 (10 s): 12.4, 96, 388; 12,500 (10 s): 37, ∞, 393 **missed**; 15,000 (10 s): 451, ∞, 400 **missed** | passed |
| PostgreSQL in memory, defaults: 40, 2000 | 7,500 (8 s): 1.7, 7.3, 563; 10,000 (8 s): 2.4, 10.2, 453; 12,500 (8 s): 3.9, 25, 377; 15,000 (8 s): 5.4, 106, 324; 17,500 (8 s): 23, 1004, 310 **missed** | passed |
| The same: 80, 0 | 7,500 (8 s): 1.6, 6.3, 556; 10,000 (8 s): 2.8, 13.1, 472; 12,500 (8 s): 3.9, 53, 392; 15,000 (8 s): 7.1, 201, 331 **missed**; 17,500 (8 s): 12.9, 473, 293 **missed** | passed |
| The same: 80, 5000 | 7,500 (8 s): 2.2, 11.4, 541; 10,000 (8 s): 4.3, 16.5, 419; 12,500 (8 s): 6.6, 33, 358; 15,000 (8 s): 10.6, 467, 322 **missed**; 17,500 (8 s): 17.5, 954, 299 **missed** | passed |

Earlier trials, and a rehearsal. Two clusters ran at once, and the host kept the CPUs waiting for 15% as long as they worked.

| Run | Steps | Audit |
|---|---|---|
| ff1ea5a in memory | 1,000 (5 s): 3.4, 13.1, 1326; 15,000 (10 s): 17.5, 56, 274; 30,000 (2 s): 307, ∞, 162 **missed** | passed |
| PostgreSQL: 80, 0, 512 MB, no lz4 | 7,500 (12 s): 9.7, 41, 559; 10,000 (12 s): 41, ∞, 477 **missed**; 12,500 (12 s): 103, ∞, 437 **missed**; 15,000 (12 s): 954, ∞, 455 **missed** | passed |
| d1d15c9 in memory | 1,000 (5 s): 2.6, 14.1, 1308; 15,000 (10 s): 17.4, 74, 287; 20,000 (15 s): 20, 80, 216; 25,000 (15 s): 42, 181, 187 **missed** | passed |
| PostgreSQL: 80, 0 | 7,500 (12 s): 7.4, 22, 529; 10,000 (12 s): 16.5, 442, 453 **missed**; 12,500 (12 s): 186, ∞, 450 **missed**; 15,000 (12 s): 942, ∞, 436 **missed** | passed |
| b1bc904 in memory | 1,000 (5 s): 19.5, 37, 1260; 5,000 (15 s): 20, 37, 502; 7,500 (15 s): 23, 71, 437; 10,000 (15 s): 26, 146, 382; 12,500 (14 s): 31, ∞, 338 **missed** | passed |
| ff1ea5a in memory, interactive | 2,500 (12 s): 12.9, 44, 1877; 3,750 (12 s): 16.3, 62, 1276; 5,000 (10 s): 21, 234, 986 **missed** | passed |
| PostgreSQL, the old defaults | 7,500 (12 s): 10.9, 44, 567; 10,000 (12 s): 24, 786, 459 **missed**; 12,500 (12 s): 586, ∞, 461 **missed**; 15,000 (12 s): 1020, ∞, 495 **missed** | passed |
| ff1ea5a in memory, backup | 30,000 (20 s): 120, ∞, 174 **missed** | passed |
| PostgreSQL 18: 80, 0, `io_method=sync` | 7,500 (12 s): 17.4, 1036, 596 **missed**; 10,000 (12 s): 79, ∞, 555 **missed**; 12,500 (12 s): 510, ∞, 494 **missed**; 15,000 (12 s): 1008, ∞, 525 **missed** | passed |
| PostgreSQL: 80, 1000, 512 MB, `backend_flush_after=256kB` | 7,500 (12 s): 18.0, 922, 617 **missed**; 10,000 (12 s): 262, ∞, 574 **missed**; 12,500 (12 s): 934, ∞, 541 **missed**; 15,000 (12 s): 1008, ∞, 530 **missed** | passed |
