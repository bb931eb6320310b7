# Tens of thousands of calls that wait for a dead cell slow a Go program's other calls

Status: open

**Found by.** `healing.TestADeadCellHoldsUpNoOther` with `-full`: [the others' p99](../measurements/overloads-that-end.md#the-table) was 372 and 826 ms beside 45,000 such calls, and 70 ms beside 9,000.

**Cause.** Each is a goroutine, whose stack every collection scans. Each also wakes three times a second to ask for a turn, and makes 11 objects a second in doing so, which brings collections on.

**Left to try.** Let them wait for a signal. That ends their garbage, but not the stacks, which the other calls' garbage still has scanned. Only failing them early ends that, and a call would then no longer outlast an outage.

**Test.** `flotilla.TestCallsThatWaitForADeadCellCauseNoCollections` shows the garbage.
