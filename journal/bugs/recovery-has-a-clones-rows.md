# A recovery had a clone's rows, and exited 0

Status: fixed

**Found by.** It was a known issue.

**How it showed.** A copy that was under 20 s old took over the archive while its original was paused. The original then found the conflict, but nothing in the archive told of it.

**Cause.** Nothing can tell such a copy from a cluster that was moved, until the original returns.

**Fix.** A node that has been the writer and then finds a conflict marks the archive as contested, and a recovery or export from it exits 3. If the original never returns, the copy is the cluster.

At first a directory that was put back in place marked the archive too, since its note of the place admitted it. A node that knows its directory to be a copy now deletes that note. Telling a copied note by its times was tried first, and missed `cp -r`. A rollback by the file system itself still keeps it.

**Test.** `TestAClusterThatACloneHasReplacedStopsSaving` and `TestADirectoryThatIsPutBackInPlaceMarksNoArchive` in `test/backup`.

**Cost.** Starting the old disks of a cluster that was moved marks its archive too. Replacing the archive ends that.
