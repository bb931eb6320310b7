# Heirs stay cold on machines that never have CPU to spare

Status: open

**Found by.** A developer, in [traced kills at month end](../decisions/failover-on-short-cores.md).

**How it showed.** Each of five reference nodes lost a quarter of its CPU. A kill 45 s into the load stopped its databases for 2,069 ms, and 4,290 writes were refused. The next took 2,188 ms.
The new leaders' first turns waited for the disk 1,123 and 527 times. From the third kill on that was 5 to 117 times.

**Cause.** An heir does not sweep its pages while its node is short of CPU, so as not to add to an overload. A slow machine is short for as long as its load lasts, so its heirs have to wait for their first checkpoints.

**A fix that was undone.** In fa194743 an heir waited for 8 s at most (`files/standby.go`).
The same two kills then took 795 and 493 ms, with 9 and 11 waits. That is one run, of a later build on another machine, whose nodes rested for 14 to 17% of the time and not 7. It was not audited. 457 writes were refused, before its first kill.

**Test.** `files.TestAnHeirBeginsOnANodeThatNeverHasCPUToSpare` is expected to fail.

**Why it is open.** With that fix and the quick fading of penalties, full nodes [handed over more leaders and refused more writes](../measurements/five-machines-of-0.3.md#the-builds-side-by-side). Each hand-over makes a new heir, whose sweep then meets a full core.
Both were undone together, so this one may be harmless by itself. Measure it alone on full cores, and bring it back if so.
