# An empty directory passed for the witness of an old disk

Status: fixed

**How it showed.** One node came back on a copy of its directory while the only other with the latest writes started without its volume.
The old disk voted, the group replaced the missing replica, and when the volume was mounted the last copy of those writes was deleted.

**Cause.** Any answer from a peer's name counted, whatever disk it came from.

**Fix.** Answers count for the disk that gave them, and for an identity that has
[retired on it with its log](witness-without-its-log-vouched.md). The log records the inode and the time of
birth of the file `standing`, by which a directory that was copied file by file is known. Such a copy starts only once every peer's own
disk has answered, as any node does with `--strict-start`. For a volume that is restored block by block the default
[still cannot tell](restored-volume-looks-like-a-restart.md).

**Test.** `sim.TestCopyWaitsForItsWitnessesOwnDisk`, `sim.TestStrictNodeBelievesNoRestoredVolume`, `faults.TestOldDiskWaitsForItsWitness`.

**Cost.** A directory that was moved to another file system waits, at its first start, for any peer that is down. So does every start on a
file system whose inode numbers do not last. Only Linux tells a copy.

**Found by.** The search for bugs in 31ebb87.
