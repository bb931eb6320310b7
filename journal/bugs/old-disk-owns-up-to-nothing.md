# An old disk that had served nothing cost another node its replica

Status: fixed

**Found by.** A developer, while running fresh seeds of the simulator (77103328).

**How it showed.** A node was restored to a time when it had no replicas, and was caught at once. A former leader then lost an entry that
nobody had acknowledged, and was set aside as forked for it. With two replicas gone, the database needed a rescue.

**Cause.** A node without replicas waits for nobody, so it was admitted before the first objection came. It took that for
[having served from an old disk](forked-histories-go-unnoticed.md), and said so.

**Fix.** It says so only if its standing has moved on that disk. Every vote and every entry moves it.

**Test.** `sim.TestOldDiskThatWasOnlyAdmittedCostsNoOtherReplica`.

**Cost.** None known. An idle node's standing moves too, so one that first meets a peer with no objection is still taken to have served.
