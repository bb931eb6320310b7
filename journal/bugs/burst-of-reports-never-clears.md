# After a burst of reports, a node answered almost none, and one firm's flood held up its writes

Status: fixed

**Found by.** The tester of overload, as two cases.

**How it showed.** One node of one CPU had reports of 0.2 s at 40% of its CPU, then ten times that for 15 s, and then 40% again. Two minutes later over four fifths still failed, after a minute of retries.
With 1,000 reports a second to one database and no retries, that database's postings took 2.5 s, against 1 ms, and over half were refused.

**Cause.** A surplus report was refused only after it had run: 0.7 ms on the writer, a new connection, 2 ms as a quick read, and up to 64 ms as a medium one. All of that went before the reads that had been accepted.
So 140 callers that retried took the whole CPU, and 1,000 a second filled the writer's queue.

**Fix.** Refuse before the work, and finish before beginning (`timeshare/costs.go`, `database/knownreads.go`).

- The node remembers what each database's statements have taken. One that proved long skips the writer, and gets a place or is refused before it runs. One of under 64 ms is refused only if the line has 400 ms of work.
- What a statement took with other values counts only after eight such runs in a row, since the same SQL may be short for another account.
- When most trials of unknown reads end in a refusal, they are judged after 2 ms, and not after 64. That is for a flood from thousands of databases, of which none repeats.
- A transaction that has had one long read accepted gets its next too.
- A read [whose client has gone](work-outlives-its-caller.md) is ended.

**A wrong guess** was to judge early as soon as any trial had been wasted. With reports of mixed sizes, most trials succeed, and the model then served 682 under overload where it serves 812 at full load.

| One run each, with clients that retry within 0.4 s for a minute | Before | After |
|---|---|---|
| Reports answered, from 105 to 135 s after the burst | under a fifth | 79 of 79 |
| Served a second while 800 to 1,000 attempts came, of about 6 that fit | | 5 |
| One firm's postings beside its 1,000 reports a second: median, and refused | 2.5 s, over half | 3 ms, none |

On three nodes, at five times what holds and through clients with a budget for retries, `test/healing` had 116% of that served, 99% of the refusals within 5.5 ms, and normal latency 4 s after the end.

**Tests.** `timeshare.TestAFloodOfReadsLeavesTheTimeToThoseThatAreServed`, `timeshare.TestOnlyWhatIsKnownToBeLongIsRefusedUntried`, `database.TestASurplusReportIsRefusedUntried`.

**Cost.** While a node has long reads, each other read's SQL is hashed. A statement that has been long eight times in a row can be refused with values for which it is short, while no place is free.
Hundreds of reads a second, each with SQL that its database has not seen, still cost 0.7 ms each on the writer.
