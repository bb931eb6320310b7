# One bad page in each replica stops a database, though every page is sound on two disks

Status: open

**Found by.** The tester of known issues.

**How it showed.** One bit was flipped in another page of each file. The database was refused from then on. `flotilla salvage` recovers all of it, but needs stopped nodes.

**Cause.** A damaged replica supplies no pages, and a repair has one supplier.

**What is left to try.** Let a damaged replica supply the pages that pass their hashes. Its checkpoint may be at another entry than the asker's, so a page must be asked for by its hash.

**Test.** `sim.TestReplicasWithDifferentBadPagesMendEachOther`.
