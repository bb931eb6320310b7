# One bad page in each replica stopped a database, though every page was sound on two disks

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** One bit was flipped in another page of each file. The database was refused from then on. `flotilla salvage` recovered all of it, but needs stopped nodes.

**Cause.** A damaged replica supplied no pages, and a repair has one supplier.

**Fix.** At cluster version 3, a damaged replica that has heard for 10 s that another has no file either asks all others for its bad pages, by their hashes. It then makes its own checkpoint anew, and
installs that like any copy (`multiraft/mend.go`). The base of a damaged file may have moved past entries that never got into it. So the log records the base at the time of the damage, and only a file that still has that one is mended.

**Test.** `sim.TestReplicasWithDifferentBadPagesMendEachOther`.

**Cost.** Two new messages, and room for one more copy of the file. It does not help a file whose hashes are lost, or that 0.1.0 has found damaged.
