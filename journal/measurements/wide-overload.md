# Ten minutes of overload with all databases busy

Does the cluster recover, now that [garbage gets the free memory](../bugs/wide-overload-ends-in-collecting-garbage.md)? **In one run, of db08369d, it did not.**

    flotilla bench month-end --reference --secure --shape wide --scale 0.5 --disk-size 7GiB \
      --serve-flags "--log-limit 1850MiB" --phases steady@15000/10m,steady@8000/30s,steady@8000/2m

| Offered a second | For | Acknowledged a second | CPU µs a write | Elections | A firm's longest wait | Time to a refusal, p99 |
|---|---|---|---|---|---|---|
| 15,000 | 600 s | 8,362 | 528 | 2,671 | 32 s | 3.0 s |
| 8,000 | 30 s | 3,622 | 1,056 | 0 | 26 s | 5.2 s |
| 8,000 | 120 s | 3,719 | 1,031 | 922 | 42 s | 4.7 s |

No node was killed, and the audit of 5,597,881 postings passed. Half a minute in, a write took 286 µs, and all were taken.

The fullest node had 2.4 GB of its 3, which leaves little for the page cache. That may be the cause, but the run does not show it, for three reasons:

- It had 12 of the machine's 32 CPUs, and tests kept the others busy, most of all in its second half.
- Three nodes' disks reached their reserve for a few seconds.
- No run has shown that this shape holds 8,000 a second when it starts fresh.
