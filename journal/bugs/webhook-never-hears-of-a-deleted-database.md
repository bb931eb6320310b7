# The webhook never heard of a database that was deleted before its first delivery

Status: fixed

**Found by.** A check of the feed.

**How it showed.** Nothing was posted, not even `deleted`.

**Cause.** Without a cursor, a read of a missing name is only not found.

**Fix.** The sender stores a cursor ahead of the group's first entry as soon as that is listed. A database whose whole life falls between two lists is still unknown to it.

**Test.** `consumers.TestADeletionIsPostedThoughNothingElseWas`.
