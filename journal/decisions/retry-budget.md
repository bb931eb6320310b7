# A budget for retries

**The problem.** Our clients repeated each refusal within 0.4 s for a minute, bodies of 4 MiB included. After a burst or an outage, those repeats alone kept a node overloaded.
Transactions piled up inside the client instead, in its line for the write lock, with the same effect: 30 s after a burst, no new one had committed yet.

Two demands pull against each other. A burst of 30 s at five times what holds leaves two minutes of work, which must be gone within 10 s, so most of it must be refused.
But a job that starts 5,000 writes at once, or runs 200 workers on one database, finishes today and must go on doing so. A node sees the same in both cases.

## The rule

It is stated in [`clients/go/budget.go`](../../clients/go/budget.go), and is the same in TypeScript and Python. `flotilla sql` uses the Go client.

| Part | Kept for each | Why |
|---|---|---|
| A refusal for overload has `Flotilla-Wait`, in milliseconds. The call waits 0.5 to 1.5 times that, doubling up to 2 s, and returns to the same leader, but for each third attempt, in case that is cut off | Call | Every 503 of 0.2 has `Retry-After`, also during a start, so that cannot mean overload. And a second is too long for a hiccup |
| The budget is spent once, in each of four seconds on end, more calls were held up than one and a half times the held-up calls that were served | Client | A job of fixed size stops growing at once, and fixed workers are held up as often as they are served. Only an open stream of calls piles up |
| Calls that an outage holds up are counted apart. If they pile up, only those that then join them are over budget | Client, call | Fixed workers beside a trickle [lost calls for a minute](../bugs/spent-budget-keeps-itself-spent.md) after an outage of 7 s |
| If no node refuses and no call waits for the write lock, it takes 15 s, and a backlog of 30 s of work | Client | [An import lost most of its calls](../bugs/import-gives-up-although-nothing-is-refused.md) to the client's own line |
| While it is spent, overload holds a call for 3 s at most | Call | That bounds the backlog. A wait for a leader or a long transaction does not count, and a call that may have been applied goes on to find out |
| A line for the write lock sheds only if it has grown in four different seconds, and the budget lapses after a minute, or 15 s after calls come at under half the rate that spent it | Line, client | Otherwise [fixed workers that give up keep it spent](../bugs/spent-budget-keeps-itself-spent.md) |
| A call gives up on arrival if its line would take over 1.5 s | Line | When all waited their 3 s first, 50,000 to 90,000 were waiting at once. Now 6,000 to 25,000 are |
| The Go client has 1,024 calls at the nodes, and four more reads and writes for each database | Client, database | Without it a burst of batches never healed. TypeScript has 20 for each client, and Python one for each thread |
| While it is spent, a repeat after overload costs one of its database's successes, or else one goes each second | Database | Attempts fall to little more than one for each call, and a database that is well keeps its own repeats |
| A database whose attempts have all failed for 3 s gets one at a time, with a second's patience for each, and repeats 0.1 s apart | Its reads; its other calls | Calls to a dead cell took all of a client's descriptors. A failover is shorter, and so unchanged. A full disk or a lock stops only the writes |
| A body over 256 KiB is sent with `Expect: 100-continue` after a refusal, or while the budget is spent | Call | A refusal then costs no upload. Nor is it sent twice because its node is slow. Always asking would cost every large call a round trip |
| A transaction has a pool of connections to itself from its `BEGIN` to its end | Transaction | In a common pool a waiting `BEGIN` takes the holder's connection. The budget never holds back a step or a `COMMIT` |

## Options that lost

These were reasoned through, and not built.

| Option | Why not |
|---|---|
| A bucket of tokens that successes fill, and an error when it is empty, as in gRPC | The job of 5,000 writes fails, although nothing is wrong |
| Never give up, and pace the repeats by the successes | The backlog then takes all spare capacity until its minute is over, so new calls stay slow. Paced more gently, a job beside a trickle of calls times out |
| Judge piling up by all of a client's calls | Ten reports a second that pile up vanish beside 200 postings that do not |
| Judge it for each database | With 1,200 databases, each sees too few calls a second to tell |
| Give up once a later call has been served | Fixed workers overtake each other all the time |
| Judge by the number of calls that wait, which fixed workers bound | Shedding bounds it too, so it cannot tell when a burst has ended |
| Shed only down to the number that waited before the piling up | After a slow rise or a lapse, that number is itself a backlog |
| Python's own line of four `BEGIN`s | Each of its waiters is a thread, so a process has at most hundreds, against a node's 10,000 connections. Across processes a line does nothing |

## What it costs

- A program that starts calls faster than they are served for over four seconds now gets errors, if nodes refuse them or they are transactions. It got its answers late if the backlog cleared within a minute.
- A burst that no node refuses is not shed if it is over within 15 s, or leaves under 30 s of work. That client's new calls then wait behind it, as they did in 0.2.
- The budget is the client's. One database's flood spends it, and another database's calls then also give up after 3 s of overload. If it takes all of the Go client's common places, the others have up to 32 calls each at a time, from 256 spare places. With only their own four, a tester's point read waited 7.5 s behind four reports. The slowest now took 0.27 s on crowded CPUs, and 0.07 s with places to spare.
- Calls that wait in `database/sql` for a pool that `SetMaxOpenConns` bounds are outside the budget.
- A node of 0.2 marks no refusal, so only the lines and the pace for a database that is away apply to it.

## The speed of small calls

Old and new took turns call by call against one node, on busy CPUs. The medians of two runs, in µs:

| Python | Before | After | Its CPU before | After |
|---|---|---|---|---|
| Read one row | 465, 491 | 382, 413 | 266, 268 | 184, 187 |
| Write one row | 1,649, 1,590 | 1,481, 1,447 | 489, 518 | 351, 380 |
| A batch of five | 2,026, 1,574 | 1,900, 1,437 | 593, 536 | 452, 408 |
| A transaction of five | 5,387, 5,459 | 4,625, 4,612 | 2,170, 2,069 | 1,488, 1,483 |

All of that comes from reading the usual head of an answer without `http.client`'s parser of mail. The budget by itself changed no time by more than 4%, either way, and in TypeScript by 2%.
TypeScript's profile is flat: none of the client's own functions has 2% of it, so nothing was tried there.

[The table of loads](../measurements/overloads-that-end.md) was measured before outages and imports got their rules, and has not been repeated at full length.

**Tests.** `drivers.TestTheBudgetOfAllClients` has the cases for all three clients, and `clients/go/budget_test.go` those that need a simulated clock.
