# A bad sector in the log kept a node from starting

Status: fixed

**Found by.** The tester of the core.

**How it showed.** Reads of a spare log file, which held nothing, gave `EIO`. Every start exited 1. So it did for `log/slots` and `cluster.json`.

**Cause.** No I/O error was taken for damage, since it may pass. But that is how a disk reports a sector that it has lost.

**Fix.** A block that fails three times with `EIO`, while some file of the log can be read, reads as zeros and costs what zeros would. One at the log's end is damage, never a torn write.
A disk that fails every read still ends the start and changes nothing. An unreadable `cluster.json` is fetched from the peers, like a rotten one.

**Test.** `raftlog.TestBadSectorsCostWhatTheyHeld`.

**Cost.** An error that would have passed later can cost a node's rebuilding. Its replicas are set aside, not deleted.
