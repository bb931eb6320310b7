# One function admits a call

**Decision.** `overload.Admit` says whether a leader takes a call. It is pure, and tested by table. The scheduler only measures (`signs.go`).

## What it replaced

`database/admission.go`, `scheduler/overload.go` and `scheduler/diskwait.go` each refused by rules of their own, with three kinds of grace.

- **A start was waited out for 2.8 s, but refused after 1 s by another rule.** Now each new leadership gives the node 150 ms to settle, up to 10 s. Meanwhile no shortage of CPU is declared, and a line may be 5 s long.
- **Each refusal renewed a shortage of disk for 30 s.** Some database is always cold, so it could outlast the slow disk for good. Now it lasts while one call in 32 is refused, and 3 s beyond. A relapse within 30 s gets 1 s of grace, and not 6.
