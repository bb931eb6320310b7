# Twenty minutes at full size

One run of 3327c0d, on 16 cores of a 32-core EPYC. Test suites may have run on the others in its first six minutes. The bars are p50 under 20 ms, p99 under 50, and under 100 in every 10 s.
No higher rate was tried. [The first two minutes](first-two-minutes.md) have an entry of their own.

    flotilla bench month-end --reference --secure --backup --node-cpus 0-4 --disk-size 18GiB --phases steady/20m

![The run](../plots/month-end.svg)

        phase     s  offered/s  acked/s  p50 ms  p99  p99.9  worst 10 s  read p99  longest wait  refused  unknown  dropped  late p99  p99 held
      warm-up     5     15,004   14,639    98.3  782   1245         831       831           632        0        0        0      28.4        NO
       steady  1200     15,003   15,003    21.6  123    285         408       113           663        0        0        0       1.0       yes

        phase    rate  CPU µs/write  disk B/write  entries/sync  elections  hand-overs  copied MB  worst node: CPU %  syncs/s  memory MB  log MB  files
      warm-up  15,000           325          2676          49.6          0           3          0              100.4      141        555      76   3569
       steady  15,000           281         12774          27.0          0          15          0               85.1      285       1480     703   3610

        phase    rate  node  reads/s  writes/s  % of limit  log's  read MiB/s  written  % of limit  log's  ms a read  a write  peak memory MB  dirty MB
      warm-up  15,000    n1    1,570       249          61      3        65.1      7.2          58      4        1.0      1.2             521         5
      warm-up  15,000    n2      796       372          39      4        32.4      7.6          32      4        0.9      1.2             502         3
      warm-up  15,000    n3      744       402          38      4        27.5      7.7          28      4        0.9      1.2             395         3
      warm-up  15,000    n4    1,038       348          46      4        42.6      7.1          40      4        0.9      1.2             440         4
      warm-up  15,000    n5    1,728       231          65      2        71.8      7.7          64      5        1.5      1.4             489         6
       steady  15,000    n1      635       567          40      9        24.9     38.0          50      5        0.9      1.4           1,450        66
       steady  15,000    n2      579       536          37      9        22.9     35.2          46      5        0.9      1.4           1,396        73
       steady  15,000    n3      594       565          39      9        23.3     37.2          48      5        0.9      1.5           1,435        99
       steady  15,000    n4      488       537          34      9        18.4     32.5          41      5        0.9      1.4           1,406       100
       steady  15,000    n5      628       562          40      9        26.8     39.8          53      5        1.0      1.5           1,439        61

    warm-up at 15,000/s: p50 98.3 ms, p99 782 ms
      longest that one firm had no posting acknowledged: 632 ms

    steady at 15,000/s: p50 21.6 ms, p99 123 ms
      longest that one firm had no posting acknowledged: 663 ms

    Audit passed: 18,078,834 acknowledged postings are there once, 0 refused ones are not, 0 of 0 unknown ones are;
    1,808,236 reads were right; 6,000 databases balance, and their replicas agree.
    Flotilla: 15,000 writes/s held for 1200 s, p50 21.6 ms, p99 123 ms, 281 µs CPU per write, audit passed (6,000 databases, 400 busy, size scale 1, quiet ones shrunk, 8,250 MB of rows; 5 nodes on one CPU each; 3072 MiB of memory each; modelled disks of 3000 operations/s, 125 MiB/s, 700µs a read, 1ms a write, 18 GiB; TLS and tokens; backup on: 14023 MiB, 0 gaps, lag 5.0 s in the median and 6.8 s at most of 377 samples)
