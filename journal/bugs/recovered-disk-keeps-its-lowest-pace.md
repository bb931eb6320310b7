# After a slow disk has recovered, checkpoints keep their lowest pace

Status: fixed

**Found by.** A developer, while [measuring slow disks](slow-disks-still-bring-elections.md#measurements).

**How it showed.** For 90 s after five disks had gone from 20 back to 125 MiB a second, they moved about 22, and a fifth of month end's writes was refused.

**Cause.** The slow spell had taken [the budget's](../decisions/disk-budget.md) pace to its lowest. A slice of 30 ms cuts the pace faster than waiting raises it, so
about one such hiccup a second, of the disk or of a busy CPU, keeps it there. We did not record the pace in that run; a model with such hiccups gives 26 MiB a second.

**Fix.** On a node that has lately been behind, urgent work waits no longer than its slices have been taking (`disk/budget/budget.go`). In the same
case rationing then ended within 10 s.

**Test.** `budget.TestUrgentWorkUsesADiskThatHasRecoveredButForHiccups`.

**Cost.** For up to 160 s after it has been behind, a node's urgent checkpoints may pass its volume's limits, and the log then waits longer.
A node that has not been behind is paced as before.
