# A remembered deletion revoked the tokens of the name's next database

Status: fixed

**Found by.** A tester of the fix for deletions that a rescued directory forgets.

**How it showed.** Names were deleted and created again while one node was away, and their shard was then rescued from that node. Four of the new databases had kept
their majority and needed no rescue, and yet refused their tokens afterwards.

**Cause.** The rescue [recorded the forgotten deletion](rescued-directory-forgets.md) with a cut-off of that moment. If the janitors had not yet listed the new
database, it then looked like one whose name had since been a later one's.

**Fix.** If a later database of the name has a majority, the deletion is recorded with that one's cut-off (`janitor/memory.go`).

**Test.** `simulation.TestARememberedDeletionRevokesNoTokenOfTheNextDatabase`.

**Cost.** None known.
