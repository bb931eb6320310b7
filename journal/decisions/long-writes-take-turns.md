# Long writes take turns

**The problem.** The kernel shared a CPU equally among long writes, so [ten that needed 6 s each all ran out of time](../bugs/slow-writes-at-once-all-time-out.md).

**The rule.** After 8 ms of work a write runs only in its turns, one write for each CPU (`database/timeshare/writes.go`). Every other turn goes to the oldest, and the rest alternately to the one that has had least and the one that has waited longest.
The oldest gets half of the CPU, and three quarters once three others are 2 s old. A write gives its slot up while it waits for the disk or for memory, and loses it after 100 ms inside one function.

**A wrong guess.** At first all those other turns went to the one that had had least. The tester of overload showed within minutes that two databases with writes of 50 ms then starve
one of 0.3 s for as long as an older one runs (middling-write-starves; `timeshare.TestAStreamOfBriefWritesStarvesNoLongerOne`).

**A second one.** The line had no bound, since the number of long writes never had one. But the lack of CPU had kept newcomers from starting. Now 50 long `REGEXP` writes a second all started and waited,
each with some megabytes, and got a node killed (waiting-regexp-writes-kill-a-node, by the same tester). So in a full line a newcomer takes the place of the
youngest (`timeshare.TestAFullLineRefusesAtOnceButTakesABriefWrite`). A fixed 96 places on 3 GiB refused up to half of a burst of 200 writes of 20 to 60 ms, all of which used to commit
(burst-of-brief-writes-is-refused). So there are 768, until the measured memory passes a fifth of the node.

These were rejected on paper:

| Option | Why not |
|---|---|
| Oldest first, each to its end | One tenant's endless statement would stop every write of 10 ms for 30 s, and a large `VACUUM` would have them refused |
| The reads' policy | It shares equally among long ones, which is the bug. It also refuses within a second, and a migration's 16 brief writes would be refused where they succeed now |
| Only count CPU time | All would end together, after a time without bound. Those in Go would still take the runtime's processors |
| Refuse the oldest too, once it has waited for 30 s | Under steady overload each is nearly that old when it becomes the oldest, so none would finish |

**Why other refusals take 30 s.** Nobody knows a write's length beforehand. With less patience, sets of writes that used to finish together within 30 s would be refused in part.

**The clock.** The reads' pacing costs each call a system call and a call into Go. The writer's connection instead calls Go only when the kernel's coarse clock has stepped, which most calls never see.
