# The systemd unit started without its volume, and a lost cell does not always return as it was

Status: fixed

**How it showed.** By reading the unit; and once, the nodes of a cell that had been named as lost set their data aside when
they returned.

**Cause.** `RequiresMountsFor` waits only for mounts that systemd knows of. A rescue gives up every identity of a lost node
that any remaining node knows, whatever its cell, as invariant 13 demands; the guide spoke only of the case in which none is
known.

**Fix.** The unit asserts that the data directory is a mount point. The guide says what becomes of a lost cell in both cases.

**Test.** `main.TestSystemdDoesNotStartWithoutTheVolume` reads the unit. It has not been run under systemd.

**Cost.** A node without a volume of its own needs that line removed.

**Found by.** The search for bugs in 31ebb87.
