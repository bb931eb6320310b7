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

## The table

At 2cca6f97, and for rows and the dead cell at 4abc9ce1. The host stole up to 0.3%, and up to three of these runs shared the disk. Bold misses its bar. No node died, none had over 2.0 GB resident, and every audit passed.

| Load | Holds | Burst: served (80%) | 99% of refusals (150 ms) | Normal after (10 s) | Outage: normal after (20 s) | Backlog lasts (20 s) | Flood: others' p99 (150 ms) | `/metrics` (1 s) |
|---|---|---|---|---|---|---|---|---|
| Batches | 6,117/s | 139% | **311 ms** | 3 s | 9 s | 10 s | 57 ms | 0.9 s |
| Transactions | 2,913/s | 107% | None | 3 s | 6 s | 7 s | 6 ms | 0.1 s |
| Reports † | 15/s | 193% | 6 ms | 2 s | 6 s | 6 s | 9 ms | 0.1 s |
| Rows | 19/s | 99% | 75 ms | 4 s | 16 s | 16 s | 60 ms | 0.9 s |
| Large schemas † | 285/s | 494% | 33 ms | 0 s | **Not in 20 s** | 6 s | 46 ms | **1.4 s** |
| The mix | A fifth of each | **3 to 79%**; schemas 411% | **5 s** | **Not in 10 s** | **Not in 20 s** | **33 s** | **584 ms** | **4 s** |

| Beside a dead cell of five, for 30 s | The p99 of 1,500 postings a second to the other cell | `/metrics` |
|---|---|---|
| The same client sends the dead cell 300 a second | 70 ms | **1.06 s** |
| It sends 1,500 a second | **826 ms**, and **372 ms** in an earlier run | 0.3 s |

**What holds is too low** for batches and reports, and far too low for schemas, where a longer queue gives each opening more calls. So "half" was less than half of the highest rate, and the burst of schemas was hardly an overload:
all of its calls succeeded. A run with `-holds 2000` has yet to be made. In all these runs the load's process also had as many threads as the nodes and it had CPUs together, which has since been mended.

## What stands in the way

- **The mix.** Its loads cost more together than apart, so half of it was already near the limit: before the burst, batches had a p99 of 0.7 s, and accepted reports took up to 40 s. In the burst, batches got 24% of their share,
  transactions 11% and reports 3%. Twenty seconds later half of the batches still failed, with "overloaded with writes". It did heal later, after both troubles. The cause at the nodes has not been traced, and a run with `-scale 0.4` has yet to be made.
- **Refusals of batches** are timed at the client, with about 2,000 calls under way, and include its wait for a connection. Their median was 9 ms in the earlier run.
- **Large schemas after the outage.** Every call succeeded, and the backlog was done in 6 s. But the p99 stayed at 0.5 to 1 s, against 0.3 s before. We did not look for the cause.
- **A dead cell.** The 45,000 calls that wait for it are goroutines of the same program. The others' p99 rose with their number, as did the length of that program's collections, to between 0.2 and 0.8 s every 4 s, with 176 MB of stacks.
  Failing those calls early would end that, and with it the promise that a call outlasts an outage. They also wake three times a second to ask for a turn, which a signal could replace.
