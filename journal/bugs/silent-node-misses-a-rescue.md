# A node whose removal a rescue had undone stayed silent for ever

Status: fixed

**Found by.** A tester of the fix for a removed machine that acts as a member.

**How it showed.** `n5` was removed while it was cut off. It could then take connections but open none, and so was told of that, but could not fetch the topology. All nodes that knew were lost, and the cluster
was rescued from one that did not. With the network whole again, `n5` neither exited nor rejoined.

**Cause.** [A node that is told of its removal](removed-machine-is-a-member-for-a-moment.md) hears no reports, and took an offer of a newer topology only from a card that had it removed.
It also still sent its own control calls, which nodes that had not heard served, though it dropped their answers.

**Fix.** It fetches any newer topology that a card shows (`members/roster.go`), and sends no other call (`transport/control.go`).

Until the rescue it still counts as silent, since it has been removed for all that it knows. Restart it if the rescue is to use its replicas.

**Test.** `members.TestASilentNodeFetchesTheTopologyOfARescue`, `transport.TestANodeThatHasBeenToldMakesNoRequest`.

**Cost.** None known.
