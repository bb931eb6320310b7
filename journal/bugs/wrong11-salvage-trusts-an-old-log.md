# Salvage called a rolled-back log sound

Status: fixed

**How it showed.** A node's log was put back from an earlier copy, and the rest of its directory left. `flotilla salvage` and `--choose`
exited 0 with a file that lacked an acknowledged row, though `flotilla serve` refused the same log.

**Cause.** Salvage never read the file `standing`, which says how far the log had got.

**Fix.** It checks each log against that file, as a start does, also those that were set aside. What comes from one that is behind goes
in `unverified/`, and the salvage is incomplete.

**Test.** `salvage.TestLogThatIsOlderThanItsDirectoryIsNotSound`.

**Cost.** None known. A directory that was rolled back whole still cannot be told by itself: salvage every node, and choose.

**Found by.** The search for bugs in 31ebb87.
