# A stop that `--stop-timeout` cut short exited 0

Status: fixed

**How it showed.** The node exited 0, which promises plain files, and `NAME.db` lacked an acknowledged row.

**Cause.** The timeout was only logged.

**Fix.** Such a stop exits 75, which the systemd unit takes for a success.

**Test.** `faults.TestStopTimeoutLeavesWhatSalvageAndTheNextStartFinish`, which had required 0, and
`main.TestSystemdAcceptsAStopThatWasCutShort`.

**Cost.** A supervisor of one's own has to accept the new code.

**Found by.** The search for bugs in 31ebb87.
