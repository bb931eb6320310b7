# If every founder starts without its volume, they found a new and empty cluster

Status: fixed

**How it showed.** All founders started on empty directories while no other member ran. They founded a second cluster,
which answered 404 for databases that exist, and took new ones.

**Cause.** With `--init` still on the command line, that is just what the first day looks like.

**What was tried.** For a while a node looked for signs outside its data directory: a line of `/etc/fstab` that was not mounted, and
a note that it had left beside the mount point. That missed every volume that is mounted by hand, by a unit or outside the node's
container. We wrote that no fix was possible, since all that the nodes can read is then the same as on the first day. That held only
for as long as a start had to found.

**Fix.** A start never founds. `--init` only names the founders, and [`flotilla cluster init`](../decisions/founding.md#who-says-that-it-is-the-first-day)
founds the cluster, for the processes that run while the request is open. Blank founders answer 503, and say both that and "mount the
volume". The guesses are deleted, and a node writes nothing outside its directory. A note `.NAME.flotilla-volume` that an earlier
build left may be removed.

**Test.** `simulation.TestFoundersWithoutTheirVolumesDenyNoDatabase`, `elastic.TestFoundersWithoutTheirVolumesWaitForThem`.

**Cost.** One more command, once in a cluster's life. An operator who runs it on founders without their volumes still gets a second
cluster, and the checks for rivals remain for that (`elastic.TestTheRealClusterReturnsAfterASecondFounding`).

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
