# A cluster that stops while replicas move can exit 0 and leave an old file behind

Status: open

**Found by.** A tester of the core.

**How it showed.** Ten databases took writes while one of four nodes was drained, and 0.3 s into the drain all nodes got SIGTERM. Every node exited 0.
The drained one still had up to three files under their databases' names, each some 40 acknowledged writes short. The other three nodes' files were complete.
That happened in 3 of 24 stops during a drain, and in none of 8 without one.

**Cause.** By reading, and as the simulator shows: a removed replica is sent no more entries, and a leader tells it of its removal only once the other followers
are level (`notifyEvicted` in `multiraft/reconfigure.go`), which in a busy group takes a while. A stop waits neither for that nor for the file to go, and the
replica cannot know that it has missed anything.

**What was tried.** Nothing was built: it was found too late to change the protocol of the stop and have that checked. Left to try: a leader that stops counts the
replicas that it has yet to tell as news, and as left behind if the wait runs out (`hasNews` and `markLeftBehind` in `multiraft/stop.go`). A leader that has
taken over since the removal would not know of them.

**Test.** `sim.TestStopDuringAMoveLeavesNoOldFile`, which is expected to fail.

**Cost.** None known.
