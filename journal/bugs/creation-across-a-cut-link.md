# In a cell of three, the two ends of a cut link created no database

Status: fixed

**How it showed.** Three nodes were up, and the link between two was cut. At either end a creation got 503 `NOT_APPLIED`. The third
node created it, and existing databases went on.

**Cause.** A creation needs three nodes, and the node that took it asked each of them itself. Those calls were
[not relayed](hang17-cut-link-blocks-administration.md).

**Fix.** A node that cannot choose three leaves the choice to a mate that hears more. The calls that found a replica, with an import's file,
go through a third node, and so do the news of a publication or a deletion, and the question whether a creator is still at work.

**Test.** `faults.TestCreationGoesAroundACutLinkAmongThree`.

**Cost.** A relayed call may now have a file. While a node is down, such news costs one more call.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
