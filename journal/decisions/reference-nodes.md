# Reference nodes

**The benchmark can give each node the memory and the disk of a small cloud machine.**
The disk is ext4 on a loop device, on a file that a process of ours serves from memory through FUSE.
That process delays each operation, holds reads and writes to one limit, and can lose its power.

## The problem

Our test disks did 90,000 operations a second. A cloud's default volume does 3,000, and 125 MiB. On five
machines held to that limit, month end ran for 40 s and then acknowledged nothing for 40. No run of the
benchmark had shown it, because none counted operations.

A limit is not enough. A disk that is limited but answers at once hid a second fault: a read that missed the
page cache held up the whole node. So the disk must also take time, for many operations at once.

## Options

| Way | Verdict |
|---|---|
| A control group's throttle | It adds no latency, and limits reads and writes apart. In version 1 it does not see the kernel's write-back, which is most of our writes. `slow-disk` still uses it |
| Delays inside the server | They miss the page cache, write-back and ext4's journal, which are the subject, and cannot be applied to PostgreSQL |
| `dm-delay`, `null_blk`, NBD, ublk | Not in the kernel that we test on. Not tried |
| The node's files directly on FUSE | Every file operation would cross into our process, and no real file system would be measured. Not tried |
| **ext4 on a loop device on one FUSE file** | Everything above the block device is the real thing. Chosen |

The blocks are in memory because one real disk under five nodes stalls all five together. They are taken as they are
first written: at full size the five disks held 31 GiB at the end of the first run below.

## What it delivers

`fio` with direct I/O on a file of 1 GiB, for 5 s a row. The machine was shared, with a load of about 30 on 32 CPUs.

| | Asked | Measured | Asked | Measured |
|---|---|---|---|---|
| 4 KiB reads, one at a time: p50, p99 | 0.7 ms | 0.77, 1.38 ms | 2.5 ms | 2.61, 4.88 ms |
| 4 KiB writes, likewise | 1 ms | 1.06, 1.94 ms | 3.5 ms | 3.56, 7.11 ms |
| 4 KiB, half of each, 32 at a time | 3,000/s | 3,011/s | 500/s | 501/s |
| 1 MiB, half of each, 4 at a time | 125 MiB/s | 125.4 MiB/s | 20 MiB/s | 20.1 MiB/s |

Without limits it wrote 1,580 MiB/s, and the full-size import took 66 s, with the making of its seed files.

The way through the kernel and FUSE takes time of its own. Each volume measures that when it is made, and sleeps that much
less. It takes the lower quartile, so that a busy moment cannot leave it faster than it claims. The rest shows above as 0.06 to 0.11 ms.

## Details that matter

- **The server is a process of its own,** which takes everything down when its pipe closes. So even SIGKILL leaves no mount.
  Inside the benchmark, it would have died under a mounted file system.
- **Each volume makes its own loop device.** A loop device keeps its queue's settings after it is detached, and the next user
  of a shared one would get a disk that ignores flushes.
- **Dirty pages are limited per device,** to a fifth of the node's memory. Otherwise the kernel takes a fifth of the whole machine's,
  and a node of 3 GiB would never be made to wait.
- **The disk's size is part of the experiment.** A node's log may take an eighth of it. We thought of the size only as a cost in
  memory until the first run's log stopped at 1,256 MB. The report now names it.
- **The log's share** is found by address. The server notes where each operation went, and `FIEMAP` says where the log's files lie.
  That needs nothing from the node, and works for `pg_wal`. The first version gave one disk 13% for the log out of 5% in all:
  the import's last operations were sorted after the phase had begun.
- **A loss of power** fails every operation that has not started, kills the process, and mounts the disk again. Writes that are under
  way are kept though never answered. A single write is never torn, which the simulator covers.

## What it found in the benchmark itself

- `--memory` moved a node into its control group after starting it, but a node sizes itself by the limit that it finds. It now waits for the move.
- The longest wait of a firm was recorded when a posting of its was next acknowledged. In the first run below no posting is acknowledged
  in the last 90 s, and none of that would have counted.
- For PostgreSQL, `/proc/PID/io` said 520 kB a write while the five disks took 21 kB. With disks of their own, the figure now comes from them.

## The first runs

Build f167726 at full size, one run each. **The machine was shared** (a load of 25 to 50 on 32 CPUs), and three CPUs served the
generator and all five disks, so trust the counts more than the latencies. Each disk had room for the rows and 7 GiB. Both audits passed.

| | Month end, 15,000/s for 150 s | Ordinary day, 300/s for 90 s | 1,000/s for 90 s |
|---|---|---|---|
| Acknowledged | 5,010/s, and none after about 60 s | all | all |
| p50, p99 | failed | 35, 75 ms | 40, 101 ms |
| Longest that a firm waited | 133 s | 167 ms | 220 ms |
| Operations, of the limit | 100% | 57 to 60% | 88 to 93% |
| The log's, of the limit | 4 to 6% | 4% | 2 to 3% |
| Bytes, of the limit | 18% | 8% | 12 to 13% |
| Peak memory, dirty pages | 1,312 MB, 458 MB | 270 MB, 100 MB | 474 MB, 136 MB |

Operations run out long before bytes do, and few of them are the log's. This collapse is not quite that of the separate machines,
which had thousands of elections. Here there was none: the log stopped growing, and every write was refused while the disk stayed full.

At a small size (300 databases, 2,000/s) one cluster went through every fault in turn, and passed the audit of 1,032,023 postings.
A node was ready 3.8 s after a loss of power, against 0.7 s after a kill.
