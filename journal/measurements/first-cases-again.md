# The cases that first showed the bugs, run again

Testers had shown the bugs of e1b777e9 with scripts against real nodes. 170 of those, all but the ones on overload, ran once at a19715c7.

| Result | Cases | |
|---|---|---|
| Gone | 154 | A clear refusal with nothing lost counts as gone |
| Gone, once adapted | 3 | Two needed a flag that is now required. One ended in a fork on three nodes with one dead, and passes with an export |
| Cannot run | 3 | They speak Hrana 1, which is now refused |
| Still show | 10 | Each is an [open bug](../bugs/README.md) |

The ten: [a revoked token sees a lone node's status](../bugs/lone-node-shows-a-revoked-token-its-status.md), [Go's commit after an unanswered call](../bugs/commit-after-an-unanswered-call-commits-half.md),
[a small log spills](../bugs/small-log-spills-without-a-fault.md), [two nodes of five](../bugs/a-majority-of-two-among-five-stops.md), [refused parts of SQLite](../bugs/promise2-parts-of-sqlite-are-refused.md),
[a restart beside a dead machine](../bugs/one-dead-machine-of-three-stops-a-restart.md), [a full follower](../bugs/full-follower-waits-for-an-absent-one.md), [a rejecting firewall](../bugs/stop-behind-a-rejecting-firewall-exits-0.md),
[two restored disks](../bugs/two-restored-disks-of-five-lose-writes.md), and [usage after a cut](../bugs/crash-loses-usage.md).
