# Overload with all databases busy

Do five nodes go on committing, refuse quickly, and recover? **With room on their disks they take 15,000 writes a second for ten minutes, and recover at once from twice that.
On disks that fill, they [did not recover](../bugs/nearly-full-disks-pile-leaders-on-one-node.md).**
A node's return at 15,000 still brings a minute of refusals. Each run was made once, on 11 or 12 CPUs of a machine whose others ran tests. Builds and tests of low priority at times shared the generator's.

    flotilla bench month-end --reference --secure --shape wide --scale 0.5 --disk-size 11GiB \
      --serve-flags "--log-limit 1850MiB" --phases steady@15000/10m,steady@8000/30s,steady@8000/1m

| Run | Offered a second | For | Acknowledged a second | p99, ms | Refused | Elections | A firm's longest wait | Time to a refusal, p99 |
|---|---|---|---|---|---|---|---|---|
| C | 15,000 | 600 s | 14,988 | 281 | 10,429 | 3 | 6.6 s | 0.8 s |
| | 8,000 | 30 s | 7,988 | 30 | 0 | 0 | 0.1 s | |
| | 8,000 | 60 s | 8,011 | 18 | 0 | 0 | 0.1 s | |
| D | 15,000 | 30 s | 14,961 | 69 | 0 | 0 | 0.3 s | |
| | 30,000 | 240 s | 24,860 | | 1,321,346 | 60 | 9.9 s | 1.0 s |
| | 8,000 | twice 30 s | 7,981; 8,012 | 52; 31 | 0 | 0 | 0.2 s | |
| | 15,000 | 30 s | 14,988 | 106 | 0 | 0 | 0.4 s | |
| | 15,000, with a node killed for 30 s | 174 s | 14,730 | | 38,907 | 1,208 | 11.3 s | 0.9 s |
| | 8,000 | twice 30 s | 7,984; 8,000 | 360; 340 | 0 | 0 | 1.2 s | |
| E | 15,000 | 30 s | 14,907 | 1,303 | 1,996 | 18 | 4.0 s | 1.8 s |
| | 30,000 | 240 s | 18,045 | | 863,390 | 380 | 18 s | 2.0 s |
| | 8,000 | 30 s | 7,903 | 344 | 2,291 | 0 | 12 s | 0.2 s |

C and D are of d2a11ef2 with the two fixes below. Their audits passed, of 9.8 and 10.5 million postings. In D, 1,421 calls of the overload had an unknown outcome.
E is d6246747 without the refusals of a swamped node. Its overload had a p50 of 1,884 ms, against 297 in D, and 2.2 million calls found no connection, against 1,028.
It was worse before the overload too, so not all of that need be the rule's doing. We ended its audit because the machine was short of memory.

The node that returned in D was level after 62 s, and led nothing for most of that time. It then took a further minute and a half to be handed its leaders, which were cold.
Refusals came for 65 s after its return, and p99 was still over 150 ms when the run ended.

## On disks that fill

With disks of 7 GiB:

| Run | Offered a second | For | Acknowledged a second | A firm's longest wait | Time to a refusal, p99 |
|---|---|---|---|---|---|
| A, of db08369d | 15,000 | 600 s | 8,362 | 32 s | 3.0 s |
| | 8,000 | 150 s | 3,700 | 42 s | 5 s |
| B, of d2a11ef2, not audited | 4,000; 6,000; 8,000 | 70 s | All, with a p99 of 59, 40 and 38 ms | | |
| | 15,000 | 600 s | 8,799 | 66 s | 4.7 s |
| | 6,000 | twice 30 s | 4,543; 5,442 | 24 s | 1.0 s; 6.8 s |
| F, the build of C | 15,000 | 600 s | 11,331 | 50 s | 4.6 s |
| | 8,000 | 30 s; 60 s | 3,857; 4,550 | 56 s | 2.7 s; 2.0 s |

In B we read each node's metrics and control group every 10 s, and took profiles. There were three causes. The collector was none: it marked for about 3% of a profile.

1. **The disks were too small.** Rows, hot files and the log filled them in under three minutes. Each node that reached its reserve handed all its leaders to the others, and was soon handed them back.
2. **[Huge pages took the page cache](../bugs/hollow-huge-pages-take-the-page-cache.md),** some 700 MB a node.
3. **[Long rounds hid the overload](../bugs/long-rounds-hide-an-overload.md)**, from 40 s on.

F has the last two fixed, and its audit passed. So the first is enough to prevent a recovery. The code without the fixes has not been run on larger disks.
At `--scale 0.25`, on disks of 7.7 GiB, the fixed nodes acknowledged 14,948 a second of 15,000, although one node was briefly taken for dead and lost its leaders.
