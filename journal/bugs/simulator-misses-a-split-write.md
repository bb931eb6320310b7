# The simulator took a write for lost that was in one disk's file and another's log

Status: fixed

**Found by.** The simulator, in seed 11002959. A developer judged it.

**How it showed.** "No disk has the acknowledged write 60". The leader's file had rotted unseen, one follower was down, and the other had skipped for lack of room.
Writes 46 to 60 were then committed, and synced in two logs. The absent follower had a sound file with all before them. Left to run, the group joins the two, and
the seed passes every other check.

**Cause.** The audit runs salvage, which reads one disk at a time: a limit that [has since been lifted](salvage-lacks-a-split-write.md). It allowed for that if a disk was hit beside a replica
without a file, but not if the rot came first, and the replica gave up its file later.

**Fix.** Nothing is excused. If no single disk has a write, and a file of that database has rotted, the audit applies the synced log of another replica, which must
be without a file, to what salvage has made of a different replica (`sim/split.go`). The two must agree on the entry at which they meet, and the result must be the very bytes of
a version with that write. A replica keeps those entries until a majority with usable files has them.

**Test.** `sim.TestWriteThatIsSplitBesideUnseenRotSurvives`, which fails under the old audit, `sim.TestAuditWantsBothHalvesOfASplitWrite`, and the seed.

**Cost.** None: the new code runs only where the audit used to fail, so no seed that passed plays differently. The script also showed
[a bug of the node's](damaged-leader-stands-in-the-way.md), which this seed does not meet.
