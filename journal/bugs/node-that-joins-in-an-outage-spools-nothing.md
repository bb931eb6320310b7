# A node that joined while the bucket was away spooled nothing

Status: fixed

**How it showed.** It was given leaderships, its log turned over, and 7 of 10 moments could not be restored.

**Cause.** Packs are sealed with the archive's key, which came only from the store or from the node's own spool.

**Fix.** A node that has no key after a second asks the others for it, sealed as in the store. Nodes of 0.1.0 give none.

**Test.** `saver.TestANodeThatJoinsDuringAnOutageSpools`, `backup.TestANodeIsReplacedDuringAnOutage`.

**Cost.** A call to the other nodes each second, while a node has no key.

**Found by.** The tester of cells.
