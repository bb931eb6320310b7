# The databases' open files ignored the process's limit

Status: fixed

**How it showed.** By reading, and then in the simulator: with a low limit on descriptors, the databases took those of the clients and the log.

**Cause.** The pool kept up to 4,096 files open, whatever the limit.

**Fix.** It keeps at most a quarter of the limit, beside those that are being read or written.

**Test.** `sim.TestFilesStayWithinTheDescriptors`.

**Cost.** Below a limit of 16,384, files are opened more often.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
