# An upload that was on its way can reach the bucket after an erasure

Status: open

**Found by.** The fixer of [the paused leader's uploads](paused-leader-uploads-an-erased-databases-rows.md), by reading.

**How it shows.** A node has sent a database's file, and is paused or dies. `db erase` exits 0, and then the store finishes that request. The object is encrypted like any other, and no command reads it.
Its node deletes it when it runs again. Otherwise the hourly sweep does, or for a pack the steward, two hours after that node's last.

A machine that was paused within an upload and then removed from the cluster is not waited for. If it runs again more than a day after the retention has passed, the mark is gone, and its object stays. Wipe a removed machine.

**Cause.** A store takes a `PUT` whenever it arrives.

**Why no node can prevent it.** Take two histories: in one a node dies just before it sends the request, and in the other just after, while the request is held up on its way. All other nodes and every listing see the same in both, for as long as the delay lasts.
So an erasure that ever ends in the first also ends in the second, before the object arrives. Only the store could refuse it.

| Way | Against it |
|---|---|
| Wait until every node has answered | No erasure would end while any machine is dead. Its removal would still leave the request on its way |
| Make each upload a multipart one, list the marks before completing it, and have the erasure abort them all | It does close the window. Not built: every object would take four requests in a row instead of one, and it needs a right to list uploads that credentials may lack, and [that stores read differently](erasure-on-minio-leaves-an-upload.md) |
| Give each database a key, and destroy that | Another format for all objects, and the nodes' copies of that key would have the same problem |

So the command lists such an upload among what it has not erased.

**Test.** `TestAFileThatArrivesAfterItsErasureIsTakenBack` in `test/backup` expects this failure, and then requires the object to go.
