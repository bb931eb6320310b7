# After a shard had dropped rows of freed names, the first creation of a new name got 409

Status: fixed

**How it showed.** By reading, and then in a test with a smaller bound than the 100,000 rows.

**Cause.** A name without a row was given the id 1, but its reservation took the highest cut-off of the dropped rows, and so
another id.

**Fix.** That cut-off rises with every dropped row, so it cannot serve as the id either. Once a shard is half way to its
bound, asking for a free name's id gives the name a row.

**Test.** `directory.TestAFreeNameKeepsItsIDWhileRowsAreDropped`.

**Cost.** In such a shard, reading a free name's id is a write. An id that is older than 50,000 freed names of its shard can
still get 409.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
