# After a rescue of the directory, a database that had a majority got 404

Status: fixed

**How it showed.** The directory was rescued from a replica that had missed a creation. That database was not found until its
replicas had listed it again.

**Cause.** A creation asked the nodes that had yet to list their databases again, but a lookup took the rescued directory's
word.

**Fix.** A lookup that finds nothing asks those nodes too, and says `NOT_APPLIED` if one has such a database or does not
answer.

**Test.** `simulation.TestARescuedDirectoryDeniesNoDatabase`.

**Cost.** While such a node is down, and is neither removed nor named as lost, a name that is really free gets `NOT_APPLIED`
and not 404. For lists and counts, see [the other half](lists-omit-a-forgotten-database.md).

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
