# A test of a shard's rescue depended on where databases were placed

Status: fixed

**How it showed.** `elastic.TestAShardIsRescuedFromBehindItsOwnCellsDatabases` found no database to check in 8 of 40 runs.

**Cause.** The names of `_shard-0` are in the lower half of the hashes, so their databases go to the five nodes that joined first.
The shard itself is on any five of the nine. In one cluster of six those include four or more of the first five, and then no database
keeps a majority. Of 33 clusters, just the 8 with such a shard had none.

**Fix.** The test takes `_shard-3`, whose databases may go to any node, and creates them ahead of the others, so that they are spread
over all. The names, the faults and the checks are the same.

**Test.** That one.

**Cost.** None known.

**Found by.** The test suite.
