# A follower gave up its file although an absent replica had none

Status: fixed

**How it showed.** Found by reading, and shown in the simulator. B's file was unusable, and B went down. C had no room, and skipped.
When A went down and B returned, the majority had no usable file, and could never go on.

**Cause.** The leader looked only at the files of replicas that were in reach, and a new leader knew nothing of the others.

**Fix.** A replica without a usable file tells all the others, every second. A follower keeps its usable file if it or its leader
last heard that from some voter, or if there is a voter that neither has heard from since it started (`group.othersFiles`). Damage
that the absent replica had not noticed or reported by then is not covered.

**Test.** `sim.TestNoFollowerSkipsWhileAnAbsentOneHasNoFile`.

**Cost.** One new message between nodes. If one node is down, a second has no room, and both the second and the leader have restarted
since, the database cannot be read until there is room or the first returns.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
