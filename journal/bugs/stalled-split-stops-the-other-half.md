# A stalled split stopped migrations, hints and janitors for the names that were not moving

Status: fixed

**How it showed.** By reading, and then in a test that stops a split after the parent has shrunk.

**Cause.** Calls on many names required the shard to answer for all of its range.

**Fix.** They are made apart for the names that stay and those that move, and a cell's sweep covers only the first. A list or
count of all databases is still refused, since it would be incomplete.

**Test.** `directory.TestAStalledSplitStopsOnlyTheNamesThatMove`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
