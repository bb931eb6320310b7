# The log of a node that waited for a witness grew past its limit

Status: fixed

**Found by.** A developer, while tracing [a wait after a power loss](full-log-leaves-no-witness.md).

**How it showed.** In the simulator. B restarts and waits for C, beside A. After two minutes its log took 2.3 MB, under a limit of 256 KiB. That is
1.6 GB a day.

**Cause.** A waiting node writes down how far its peers have got, as it must. But it makes no checkpoint, and it made no spill either. So one entry that
a file still needed kept the whole log from being freed.

**Fix.** Once its log is nearly full, a waiting node spills the entries that hold it back (`files.Scheduler.Wait`). That touches no database's file.
[Entries that have rotted](waiting-node-outgrows-a-rotted-log.md) still hold the log.

**Test.** `sim.TestLogOfAWaitingNodeStaysWithinItsLimit`.

**Cost.** None known. The spill files stay until the node serves and has made its checkpoints.
