# Five machines of eight cores

**The question.** Three nodes of eight CPUs and their generator fill a machine of 32, so five cannot be tried there. Do five such machines hold 150,000 writes a second over 60,000 shrunk firms, 4,000 of them busy,
and a kill at 100,000? If not, what ends first? That takes five servers, and four generators of eight cores.

## The answer: they carry 147,000 a second, but hold none of these rates

One run of 61fd6f8d, secure, on EPYC machines of 32 GiB with `--log-limit 10GiB`, uncapped disks and at most 20,000 open files. The firms were a hundredth of their size, 1 GB in all, so this tests only the CPU.
Links were tunnels with a round trip of 2 ms. All four generators' audits passed, over 28.6 million postings. The table merges three of them, since the fourth's file was fetched a moment too early; its printed p99s were up to a fifth higher.

    flotilla bench month-end --urls ... --databases 60000 --busy 4000 --scale 0.01 --connections 2000 --parts 4 --part I \
        --warm-up 15s --phases steady@50000/20s,steady@75000/60s,steady@100000/60s,steady@125000/60s,steady@150000/60s

| Offered a second | 50,000 | 75,000 | 100,000 | 125,000 | 150,000 |
|---|---|---|---|---|---|
| p50, ms | 20 | 28 | 59 | 94 | 202 |
| p99 | **180** | **174** | **295** | **664** | **1.8% failed** |
| p99 of the first second | 721 | 1,057 | 1,876 | 1,802 | 2,146 |
| p99 of the median later second | 39 | 69 | 145 | 211 | 856 |
| The busiest process, of 8 cores | 3.1 | 3.5 | 4.0 | 4.3 | 4.7 |

- **Each phase began cold.** Several generators keep to a timetable with a gap between phases, in which databases fall asleep and nodes give memory back. That first second alone fails 50,000 and 75,000.
- **The cores were not full**, so more of them would not help. At 75,000 a node computed for 29 to 36% of its time, spent 27% in the kernel, and was idle for 33 to 43%.
  Its tunnel is one thread, which took two thirds of a core then, with as much again beside it. We suspect that it ends first at higher rates, and did not show it: our sample at 125,000 fell into a gap.
- **One stall of 0.9 s cost ten seconds.** As 150,000 began, all lost touch with one node. There were 3,850 hand-overs in that phase, and none in the four before.
- **The kill was not tried**, since 100,000 did not hold without one.
- The import took 92 s. The audit would have taken 13 minutes beside idle nodes, since each generator checked eight firms at a time. With 128 it took six.

## The next question

Every phase above began cold, and the sample of the CPUs missed the top steps. With a load that runs on from a warm-up, which rate holds, does 150,000 hold for five minutes, and does a kill?
Is it the node, the tunnel's thread or the host that ends first? That takes five servers of eight cores again, and eight generators of four, so that no generator's own tunnel is the limit.

Then one control, on the same servers: with a generator on each, so that only the links pass through the tunnel, do they carry more?
