# On MinIO, an erasure left the parts of an interrupted upload

Status: fixed

**How it showed.** The nodes were killed while they uploaded a file of 20 MB. After `db erase` had succeeded, the store still had its parts.

**Cause.** Unfinished uploads were listed by prefix. MinIO lists those of one whole key or of the whole bucket, and answers any other prefix with none.

**Fix.** If that listing is empty, the bucket's uploads are listed, and filtered by the prefix. Credentials may not allow that, so an erasure's answer names such uploads, with the nodes' logs and all else that it leaves.

**Tests.** `store.TestUnfinishedUploadsAreDroppedThoughTheServerListsNoneByPrefix`, against an imitation, and `TestAnErasureAnswersWhatItHasNotErased` in `test/backup`.

**Cost.** One more request for each database that is erased or expires, and at each start of a node.
