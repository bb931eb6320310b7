# A container that could not mark a failed sync started its node again

Status: fixed

**Found by.** The tester of contracts, with a stub for the node.

**How it showed.** `deploy/node.sh` exited with 2 if it could not write its mark, as when Docker's one disk has failed. The next start then ran the node on pages that the disk never got.

**Cause.** The failed write ended the script.

**Fix.** It tries until the mark is written, and stays up without a node meanwhile. A container that is killed then, as by a probe, still starts again.

**Test.** `deploy.TestAContainerDoesNotEndBeforeItHasMarkedAFailedSync`.

**Cost.** None.
