# Rot in idle replicas went unseen until no copy was left

Status: fixed

**How it showed.** One bit flipped in each of two replicas, in different pages, and status stayed healthy. Replacing the third disk then
lost the database, although every page was sound somewhere. Rescue said that it needed none, and salvage made no file of it.

**Cause.** Nothing read a page that no client asked for. Rescue took a leader for proof that the database works. Salvage judged whole files only.

**Fix.** Each node goes over all its files, busy ones too, and checks them against their hashes. It reads around the page cache, which would
hide rot. A step is a job on the file that opens no store and wakes no group. The pace is 2 MiB/s, and a pass begins once in ten times
as long as the last took, but between 30 s and a day. The order is random, so that a node that restarts often still reaches every file.

If rot gets there first, rescue sends the operator to salvage, which lists the wrong pages of each copy with the hashes that they should have, and `--choose` takes each from
any copy where it is right. The result must pass the log's checksum. It goes to `unverified/`, since a replica whose file was out of use
may have let later writes go.

Two mistakes in that were mended. A file on a bad sector came back after a second, since a checkpoint did not meet the sector: unless its
rebuild had begun by then, it passed for sound until the next pass. Now the same part must read again first
(`files.TestAFileStaysOutOfUseForAsLongAsItsSectorIsBad`). And `--choose` went by the log's base, which for a damaged file can have moved past
entries that never got into it, so it mended an old file in place of a later one. Such a copy now gives way to any that is known to have more
than its own checkpoint (`salvage.TestChooseMendsNoOldFileInPlaceOfALaterOne`). A file that has not changed since it was copied there does not
tell its entry, and so gives way even if it is the later.

**Test.** `files.TestRotThatNobodyReadsIsFound`, `files.TestABadSectorThatNobodyReadsIsFound`,
`elastic.TestRescueSendsADatabaseWithNoSoundReplicaToSalvage` and
`salvage.TestChooseTakesEachPageFromACopyWhereItIsSound`. `files.TestTheSearchForRotLeavesANodeIdle` guards the cost.

**Cost.** Up to 2 MiB/s and about 16 reads a second of each disk; a node with more than 180 GB never rests. A checkpoint can wait for one
step, of 4 MiB or a 64th of its file. A sole replica with rot or a bad sector in a page that nobody would have read is now refused. A salvage's report has a new
field, `flaws`. The log is not searched: rot there is found at the next start.

**Found by.** The search for bugs in 31ebb87.
