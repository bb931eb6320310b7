# A salvage lacked acknowledged writes that two disks held between them

Status: fixed

**Found by.** [The simulator](simulator-misses-a-split-write.md). The tester of known issues saw it once on real nodes.

**How it showed.** A replica without a usable file had helped to commit writes, and the other disk that had them was lost. `salvage --choose` exited 3 with the third replica's file, which lacked them.

**Cause.** A salvage kept only files. Pages could be taken from other copies, but only if the hashes had survived, and the page had not changed since.

**Fix.** For such a replica a salvage also keeps the changes in its log, in `changes/`. A choice applies them to a sound copy that ends at an entry which that log has too, and checks the result against the
checksum of the last (`salvage/split.go`). It is then as sound as any other. Flotilla's own databases are not joined.

**Test.** `salvage.TestChooseJoinsOneDisksFileWithAnothersLog`.

**Cost.** Those files, and for a while a second copy of each database that is joined.
