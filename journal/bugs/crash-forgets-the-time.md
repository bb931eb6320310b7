# After a crash of all nodes with clocks behind, a revoked token worked

Status: fixed

**Found by.** The outside check of the promises.

**How it showed.** `flotilla token --db` made a token while all clocks were right, and nobody used it yet. All nodes were killed, and started with
clocks a minute behind, as after a power cut. The database's tokens were revoked, or it was deleted and its name given to another customer. Once the
clocks were right again, the token wrote to the revoked database, and opened the next customer's.

**Cause.** [A node recorded its time](access2-revocation-with-slow-clocks.md) only when it served a newer token, and when it stopped cleanly.

**Fix.** It also does so as it starts, and every 5 s (`members/time.go`). A node that has crashed, and finds its clock behind that record, adds 10 s for the
time that it may have run on.

**Test.** `simulation.TestClocksThatAreSetBackLeaveNoOldTokenWorking`, in the case "all nodes crash before it is used", and
`TestACrashPutsNoCutoffAheadOfRightClocks`.

**Cost.** Each node writes `cluster.json` every 5 s, with two syncs, also while idle. The file has one more field, which older builds ignore. After such a crash, a
cut-off may lie up to 10 s ahead. A node that crashes while its clock is ahead now [remembers that time](fast-clocks-push-revocations-ahead.md), as one that stops does.
