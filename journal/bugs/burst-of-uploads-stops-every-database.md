# After a burst of large rows, a node's other databases got almost no write through

Status: fixed

**Found by.** The tester of overload.

**How it showed.** One CPU took six rows of 4 MiB a second, then 40 for 12 s, and then six again. Other databases' 100 postings a second fell to none for a minute. Two minutes after the burst, four a second committed, after 43 s.
The manual knew a milder form: beside a flood of huge calls, a small one could take nine seconds.

**Cause.** The node read each body whole (21% of its CPU) before the leader refused it, and then decoded it, base64 included, to write the refusal (42%). Hundreds of such goroutines took the processor from the one worker.
So turns stayed late, small calls were refused too, and the clients sent each body again for a minute.

**Fix.** Bodies over 256 KiB pass an intake at the node that has the client (`api/admission/intake.go`).

- 16 MiB for each CPU are inside at once. The rest wait unread, and [databases take turns](intake-shuts-out-a-neighbour.md). One that waits for its client, a lock or another node stops counting.
- A burst of 512 MiB is queued. Once the line has stood for 2 s it is short, and what does not fit is refused unread.
- A body that the leader then refuses keeps its room for a second, which bounds the reading that is done in vain.
- Most clients send all before they read, so even that refusal costs a copy. Beyond 384 MiB a second, refusals are held back. That is what ends the overload for clients that repeat at once.
- A refusal decodes no long value, and an outline skips arguments at the speed of memory.
- At its leader, a large body stands in the line of bulk work before it is decoded. It used to be decoded among the small calls, and again after it had yielded.

Three nodes of one CPU had 100 postings a second, beside 40 calls of 30 MB a second for 20 s, and then beside 250 clients that repeated rows of 4 MiB for a minute each. One run each, with nothing stolen:

| | Before | With the intake |
|---|---|---|
| The slowest posting beside the calls of 30 MB | 8.3 s | 0.5 s |
| And beside the rows | 11 s | 0.6 s |
| Postings that failed, many because "the leader was lost" | over 900 | none |
| Postings a second, 10 s after the end | 4 | 100 |

`test/healing` offered five times the 29 rows a second that hold, through clients with a budget for retries. One run each:

| | 32 MiB inside | 16 MiB, and the line of bulk work |
|---|---|---|
| Served, of what holds | 85% | 102% |
| p99 of a refusal | 1.25 s | 54 ms |
| Normal after | 4 s | 4 s |

Later forms had 117% and 41 ms, and the last one **62% and 557 ms**, both taking 29 to hold. Minutes after that run the test found only 14.4 to hold, and against those had 145% and 83 ms.
Rows took twice as long then even before the burst. Other work shared the disk, which is the likely cause, but the two forms were not run alternately.

With 32 MiB the leaders still refused some that had waited at the intake. With clients that have no budget and 32 MiB, 72% were served, and their backlog fell steadily afterwards.

**A wrong guess** was that a body which takes over 100 ms to read has a slow client. Beside a process that took 40% of each CPU, the node itself was that slow with 30 MB, let in another each time, and postings took 6.7 s again.
Now a body counts for as long as it keeps arriving, and one that has paused must be let in again.
Beside that process, the slowest posting then took 2.5 s, and one of 6,500 was told that its leader was lost. **That much is left,** and is among the known issues.
A body stops counting after a second for each 16 MiB, since it may be waiting for a lock. The likely cause is that such a node works off less than that, but it was not traced.

**Tests.** `admission.TestANodeThatReadsSlowlyLetsInNoMoreForThat`, `admission.TestABurstOfUploadsIsWorkedOffAndAFloodRefusedAtOnce`, `admission.TestSlowUploadsKeepNobodyOut`, `admission.TestRefusalsAreHeldBackOnlyWhenTheyWouldTakeMuch`,
`admission.TestASurplusBodyIsRefusedUnread`, `hrana.TestARefusalNeedsNoLongValue`, `database.TestALargeBodyStandsInTheLineOfBulkWorkBeforeItIsDecoded`.

**Cost.** A refusal that is held back can take up to 15 s. Bodies of unknown size, and WebSocket messages, are not refused unread: they wait, since a refusal would end their socket.
