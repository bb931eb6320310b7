# A witness that had lost its log vouched for an old disk

Status: fixed

**How it showed.** In the simulator. Two nodes of three took a write while the third was down. One was restored from a copy, and the other's
log was damaged or missing. The old disk then voted, and the group went on without the write, even with `--strict-start` and even if the
directory was known to be a copy. The same happened if the second log was lost just after it had told where it ends.

**Cause.** A node's new identity answered for any that had retired on its directory. But what those had seen went with their logs.

**Fix.** An identity that retires on a peer's word still has its log. It leaves what it had seen in the file `witnessed`, and the next one
answers for it from that: the starting node goes on if it agrees, and retires if not. A strict node or a copy waits for any other.
That includes one that finds its log damaged while it runs. It remembers its peers' standings, but after a crash those can trail the
entries that it had, and a strict node that took its word lost a write.

**Test.** `sim.TestWitnessThatHasLostItsLogVouchesForNobody`, `sim.TestStrictNodeWaitsForALongerLogThatIsLost`,
`sim.TestStrictNodeWaitsForALongerLogThatRots`, `sim.TestRetiredWitnessStillTellsWhatItSaw`.

**Cost.** A strict node or a copy that starts while a peer's log is lost, and before that peer has its replicas back, waits for
`flotilla node confirm`, as it does beside an empty disk. One more file in the data directory, and two more fields in a peer's answer.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
