# A removed node that held only set-aside copies exited 0

Status: fixed

**Found by.** A tester of the fix for a removed machine that acts as a member.

**How it showed.** A node had lost its log, and so had set all its replicas aside. It was cut off, and removed as a dead node. When the cut healed it exited 0 as a drained
node does, with no word that its directory may hold writes that no other node has. It deleted nothing.

**Cause.** A removed node counted only its replicas to tell whether it had been drained.

**Fix.** It counts the copies that it has set aside too (`node/node.go`), and so exits 1 and names `flotilla salvage`.

**Test.** `elastic.TestARemovedNodeWarnsOfWhatItHasSetAside`.

**Cost.** None known.
