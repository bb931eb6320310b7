# Whether an overload ends when its cause does

[`test/healing`](../../test/healing/doc.go) with `-full -node-flags '--log-limit 512MiB'`: three nodes of one CPU and 3 GiB on one machine, with its shared disk, and the Go client with its defaults.
What holds is what a fixed number of callers get, [until it was searched for](#with-a-search-for-what-holds). The burst is 30 s at five times that, the outage 40 s at half, and both are followed by half. A flood offers one database five times a node's share for 20 s, beside 300 postings a second to others.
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
all of its calls succeeded. In all these runs the load's process also had as many threads as the nodes and it had CPUs together, which has since been mended.

## With a search for what holds

What holds is now the highest rate, within a factor of 1.5, at which 99% of each load's calls succeed within 2 s when all are offered together. The nodes' data were in memory, so these rows say nothing of the disk,
and the first row shows how much of the mix's miss went with that and with a lower guess. The host stole up to 0.2%, but a build ran on the machine's other CPUs, and its speed drifted by a quarter or more. Every audit passed.
*New* nodes [let a transaction go ahead](../bugs/transaction-waits-in-line-for-each-step.md) and [wait less in a scrape](../bugs/scrape-waits-for-a-slow-verdict.md). The mix's figures are for batches, transactions, reports, rows and schemas, in the order of the runs.

| The mix in a burst | Holds, a second | Served (80%) | 99% of refusals | Normal after (10 s) | `/metrics` |
|---|---|---|---|---|---|
| Old nodes, fixed callers | 839, 482, 3.3, 3.4, 15 | 127, **19**, **0**, 123, 454% | **3.9 s** | All but **reports**, by a p99 that was already 1 to 2.5 s | **1.6 s** |
| New, the same rates | The same | 159, **65**, **4**, 125, 440% | **3.0 s** | **Not batches, transactions or rows:** p99 0.3, 1.2 and 0.8 s | **1.3 s** |
| New, searched | 754, 229, 3.0, 2.0, 16 | 210, 152, **1**, 212, 433% | **2.7 s** | All calls succeed, but **transactions** have a p99 of 223 ms against 150, and **reports** 1.6 s against 1.4 | 0.3 s |
| Old, the same rates | The same | 198, **61**, **4**, 208, 462% | **5.4 s** | **Only schemas**, the rest narrowly | **1.6 s** |

In the searched run the mix was normal 16 s after the outage, its backlog lasted 18 s, and `/metrics` took **3.1 s**. Beside its flood the others' p99 was 53 ms.

| New nodes | Holds | Burst: served | 99% of refusals | Normal after | `/metrics` | Outage: normal after | Backlog lasts | `/metrics` |
|---|---|---|---|---|---|---|---|---|
| Transactions | 1,975/s | 116% | None | 3 s | 0.3 s | | | |
| Large schemas | 192/s | 487% | 98 ms | **Not in 10 s:** p99 3.1 s, and 7 of 960 unfinished | 0.4 s | Not judged | 8 s | **3.0 s** |
| The same, with `-holds 2000` | | 197% | **390 ms** | 1 s | 0.5 s | 9 s | 11 s | **3.0 s** |

One outage was not judged, since the earlier p99 counted the calls that the kill had caught, and came to 43 s. That is mended. Its p99 was 1.9 s before, and 0.4 to 0.5 s from 20 s after.

## What stands in the way

- **[Reports in the mix](../bugs/mixed-overload-starves-reports.md)** get 2% of a CPU that writes fill, by `flotilla_sql_reader_cpu_seconds_total`. Sixteen accepted ones waited at a node until the burst ended, and took 10 s more to clear.
  Meanwhile opening and closing databases took 28% of the CPU, for the 70 calls a second to large schemas. Each of those databases is quiet, and so seldom refused.
- **Refusals in the mix** have a median of 16 to 31 ms. Of the 8,300 in 34,000 that took over 150 ms with the old nodes, 5,000 said "overloaded with writes": large rows fill the log, and the share of writes is dealt out in a database's turn, after its wait in line.
  To refuse those at the door, admission would need each database's account with the throttle, which belongs to the turn.
- **Large schemas have no one rate that holds.** A node keeps about 75 of its 120 open, and to open and close one costs 40 ms. So it is 90% busy at 142 calls a second, and still serves 3,900 when each opening finds many calls.
  The search stops at the first bad p99, and finds the low end. Their p99 is therefore that of a full CPU with or without a trouble: it was 1.8 s before one outage, and 0.6 to 2.3 s after.
  Followers' rehearsals, which parse each schema once more, took 11 to 20% of the CPU before and after. They were left alone, since [heirs that wait stay cold](../bugs/heirs-stay-cold-on-slow-machines.md). The 3.1 s after a burst was not traced.
- **`/metrics` after an outage.** A node that has just started has no verdict, and a scrape waits up to 3 s for the first. In a burst it also waits for two visits to the rounds.
- **Refusals of batches** are timed at the client, with about 2,000 calls under way, and include its wait for a connection. Their median was 9 ms in the earlier run.
- **[A dead cell](../bugs/calls-to-a-dead-cell-slow-the-others.md).** The 45,000 calls that wait for it are goroutines of the same program. The others' p99 rose with their number, as did the length of that program's collections, to between 0.2 and 0.8 s every 4 s, with 176 MB of stacks.
  Failing those calls early would end that, and with it the promise that a call outlasts an outage. They also wake three times a second to ask for a turn, which a signal could replace.

## Month end with pages, far beyond what holds

One run had fallen from 31,900 to 15,800 acknowledged a second within 20 s. We offered three nodes in memory 54,000 a second and 300 pages for twice 20 s, on 240 busy databases of 1,200 at `--scale 0.03`.
The benchmark's lines for each 5 s read 26, 29, 14 and 17 thousand, then 19, 27, 18 and 23, and the phases 24,770 and 23,929. So it swings, and does not decay. One node's own count stayed between 7,300 and 10,500 answers a second.
That node had no long read and a steady number of goroutines. It spent 43 to 49% of its CPU on sockets, refusing up to 12,000 calls a second and forwarding 14,000, and 28 to 35% on turns.
That is [the known cost of refusals](../decisions/one-admission.md#what-did-not-help-small-calls) for a client without a budget. Of 300 pages a second, 18 and 30 were served. The first run's exact command was not kept, so this may not be its cause.
