# Whether an overload ends when its cause does

[`test/healing`](../../test/healing/doc.go) with `-full -node-flags '--log-limit 512MiB'`: three nodes of one CPU and 3 GiB on one machine, with its shared disk, and the Go client with its defaults.
What holds is what a fixed number of callers get. The burst is 30 s at five times that, the outage 40 s at half, and both are followed by half. A flood offers one database five times a node's share for 20 s, beside 300 postings a second to others.
*Normal* means that 99% of the new calls succeed within twice their earlier p99, or 150 ms. Each figure is one run. The load had three CPUs, or one where that is marked †.

## Before

The nodes of 26ee1cc3. The host stole under 1%.

| Burst of | Holds | Served meanwhile | `/metrics` | 30 s later |
|---|---|---|---|---|
| Transactions †, with the client of that commit | 2,033/s | 74% | 0.4 s | None of the new ones has committed. After an outage, likewise |
| Reports †, with a client that has the budget | 19/s | 4% | 3 s | 0.4 a second are served |
| Rows of 4 MiB †, likewise | 27/s | 2% | 15 s | 0.4 a second are served |

So a budget does nothing for reports and rows unless the node refuses cheaply, and says how long to wait.

## On the way

With [one admission](../decisions/one-admission.md) and [the budget](../decisions/retry-budget.md) as they were being built. The host stole up to 2.2%.

| Load | Holds | Burst: served | 99% of refusals | Normal after | Outage: normal after | Backlog lasts | Flood: others' p99 |
|---|---|---|---|---|---|---|---|
| Batches, with no bound on calls under way | 7,727/s | **43%** | **14 s** | **Not in 20 s** | | | |
| Batches | 6,863/s | 119% | **175 ms** | 2 s | 6 s | 8 s | 55 ms |
| Lighter transactions | 6,528/s | **55%** | None | 3 s | 12 s | 5 s | |
| Transactions | 3,193/s | 106% | None | 2 s | | | |
| Reports † | 21/s | 130% | 5 ms | 3 s | 6 s | 8 s | 9 ms |
| Rows † | 21/s | 123% | **1.1 s** | 3 s | 13 s | 15 s | 40 ms |

The lighter transactions were offered at 32,600 a second, and the nodes refused none. We took the load's three CPUs to be the limit, and gave each transaction and batch an `UPDATE` of 2,000 rows.
With rows, `/metrics` once took 1.1 s in the outage's run.
