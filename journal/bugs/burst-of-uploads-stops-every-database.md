# After a burst of large rows, a node's other databases got almost no write through

Status: fixed

**Found by.** The tester of overload.

**How it showed.** One CPU took six rows of 4 MiB a second, then 40 for 12 s, and then six again. Other databases' 100 postings a second fell to none for a minute. Two minutes after the burst, four a second committed, after 43 s.
The manual knew a milder form: beside a flood of huge calls, a small one could take nine seconds.

**Cause.** The node read each body whole (21% of its CPU) before the leader refused it, and then decoded it, base64 included, to write the refusal (42%). Hundreds of such goroutines took the processor from the one worker.
So turns stayed late, small calls were refused too, and the clients sent each body again for a minute.

**Fix.** Bodies over 256 KiB pass an intake at the node that has the client (`api/admission/intake.go`).

- 32 MiB for each CPU are inside at once. The rest wait unread, steps of transactions first. One that waits for its client, a lock or another node stops counting.
- A burst of 512 MiB is queued. Once the line has stood for 2 s it is short, and what does not fit is refused unread.
- A body that the leader then refuses keeps its room for a second, which bounds the reading that is done in vain.
- Most clients send all before they read, so even that refusal costs a copy. Beyond 384 MiB a second, refusals are held back. That is what ends the overload for clients that repeat at once.
- A refusal decodes no long value, and an outline skips arguments at the speed of memory.

**Tests.** `admission.TestABurstOfUploadsIsWorkedOffAndAFloodRefusedAtOnce`, `admission.TestSlowUploadsKeepNobodyOut`, `admission.TestRefusalsAreHeldBackOnlyWhenTheyWouldTakeMuch`,
`admission.TestASurplusBodyIsRefusedUnread`, `hrana.TestARefusalNeedsNoLongValue`.

**Cost.** A refusal that is held back can take up to 15 s. Bodies of unknown size, and WebSocket messages, are not refused unread: they wait, since a refusal would end their socket.
