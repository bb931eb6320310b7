# The release against PostgreSQL, d1d15c9 and the baseline

All runs are at half size, on 32-core AMD EPYC virtual machines that ran nothing else. Each table had a fresh machine, so compare only within one.
A step reads "writes/s (how long it ran): p50 in ms, p99 in ms, CPU µs a write". A step that cannot hold may end early. Security and backup are off unless named.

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
