# A surviving tombstone revoked the tokens of the name's next database

Status: fixed

**Found by.** A tester of the fix for remembered deletions that revoke tokens.

**How it showed.** A node was killed in the middle of some deletions. The others finished them, the names were created again, and their shard was then rescued from that
node. Some of the new databases had kept their majority and needed no rescue, and yet refused their tokens afterwards.

**Cause.** Whoever came upon a tombstone on that node recorded the deletion with a cut-off of that moment, as
[a rescue once did](remembered-deletion-revokes-the-next-database.md) for those that nodes remember.

**Fix.** While some nodes have yet to find their databases listed, they are asked for the name's next database first, and its cut-off is used (`janitor/deletion.go`).
If no majority of it answers, its tokens are revoked as before.

**Test.** `simulation.TestASurvivingTombstoneRevokesNoTokenOfTheNextDatabase`.

**Cost.** After a rescue of the directory, one call to each such node for every tombstone that is found.
