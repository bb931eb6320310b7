# A removed machine that starts out of reach acts as a member for a moment

Status: fixed

**Found by.** A tester of the fix for a removed machine that takes its name back.

**How it showed.** A removed node started while it was cut off, and exited some 100 ms after the cut healed. By then it had deleted its files, which their groups had
replaced, although it is to delete nothing. If its name was another node's, and that one was down, it was also sent new replicas in that one's place, which were
rebuilt once more when the rightful node returned. No acknowledged write was lost, and no read was stale. A machine that could reach the others as it started kept its files.

**Cause.** A node must be able to start while the others are down, so it waits only a second for a newer topology (`bootstrap/bootstrap.go`). Once links came up,
the engine was faster than the news of the removal. To the other nodes' engines, it was their peer of that name with another disk.

**Fix.** Both ends of every link and control call show a card: their topology's version, and what that says of each of the two (`transport/roster.go`).
The newer topology is believed, so an old one shuts nobody out (`members/roster.go`).

- A node that is told of its removal passes nothing more, except to fetch that topology. It then exits as before.
- A member refuses a node whose name has passed to another, and takes no answer from it.
- A link is opened anew when its peer's entry changes, so one that has outlasted a short cut carries the news first.
- A drained node holds nothing, and still finishes its clients' requests.
- A member that has not heard of a newcomer no longer tells it to exit because its removed namesake still runs.

Two nodes of which neither has heard of the removal deal with each other as before. Disowning a node's disk at its removal would not have done: it would
then set all its replicas aside and take a new identity.

**Test.** `simulation.TestARemovedMachineIsSentNoReplica`, `elastic.TestARemovedNodeThatStartsOutOfReachDeletesNothing`, `members.TestTheNewerTopologyIsBelieved`,
and those in `transport/roster_test.go`.

**Cost.** The peer protocol has a new field in its greeting, and new headers in control calls and their answers, of some 250 bytes. Its version is the same: a node that
shows no card is dealt with as before. A node that is removed while it runs with replicas exits 1 at once, where it used to wait for its requests and exit 0.
