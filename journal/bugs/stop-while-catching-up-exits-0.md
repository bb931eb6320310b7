# A node that knew it was behind exited 0 with old files

Status: fixed

**How it showed.** A node was stopped, missed writes to 400 databases, was started, and got SIGTERM at once. It exited 0 with a warning, and
24 files lacked writes. Behind a link of 20 Mbit/s, ten files of ten did. Nothing was lost.

**Cause.** A stop waited only for entries that were in its own log. It made no use of a leader's commit index beyond that, of an offered
recovery, or of the other voters' longer logs, of which it is told at its start. The argument for [a node that is cut
off](cut-off-node-stops-with-an-old-file.md) does not cover one that can tell.

**Fix.** A replica notes the commit index in appends and offers. A stop waits its 3 s for that one, or for the first that comes after it began,
and exits 75 if a tenant's file is still short. If only the longer logs are known, it has a leader elected. And a node does not end its stop within
half a second of its admission, so that its leaders can speak.

**Test.** `sim.TestStopOfANodeThatKnowsItIsBehindIsNotClean`, `sim.TestStopOfANodeThatWasAwayHasALeaderElected`,
`sim.TestStopJustAfterAStartListensForItsLeaders`.

**Cost.** Such a stop takes up to 3 s longer. It exits 75 even if the missing entries would not have changed the file. An offer has one more
field, so frames have a new format, and an upgrade across this fix [stops all nodes at once](../../docs/guides/operate.md#upgrades). The data stays as it is.

**Found by.** A tester of the fix for [a stop just after a start](stop-before-admission-exits-0.md).
