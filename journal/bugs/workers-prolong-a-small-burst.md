# Fixed workers can go on failing for up to a minute after a small burst

Status: open

**Found by.** The developer who mended [the same after an outage](spent-budget-keeps-itself-spent.md), with a simulated node.

**How it shows.** 200 workers write to a node that serves ten calls a second, so that most of their attempts are refused. They pause for a second after an error.
The same client starts 40 more calls a second, for 10 s. Workers "gave up early" until 54 s after that, and the bar is 20 s. After 250 a second they meet the bar.

**Cause.** The burst rightly spends [the budget](../decisions/retry-budget.md). Workers that give up and return then look like a stream of new calls, here of over half the burst's rate, until the budget lapses after a minute.

**Why it is open.** Only a pause in the shedding tells the two apart. It takes four seconds, and a real burst that ends within it leaves a backlog that is not shed. A pause every 15 s would do that to one long burst in five. That was reasoned, and not tried.

**Test.** The second half of `flotilla.TestCallsThatGiveUpDoNotKeepTheBudgetSpent`.
