# A refused revert's advice did not work, or did harm

Status: fixed

**Found by.** The tester of the feed. A new user found `revert-takes-a-new-row-for-the-deleted-one`.

**How it showed.** After the later commit was reverted, the refusal stayed. A deletion could not be reverted once a new row had its rowid, and the advice was to delete that.

**Cause.** Any later entry with the same rowid was in the way.

**Fix.** Rows are known by their primary key, and followed through later commits, of which those that cancel out do not count. Comparing only the present row would have let a repeated revert take back a true payment that looks like the mistake, so that is refused.

**Test.** `database.TestARefusedRevertsAdviceWorks`, `TestARevertKnowsARowByItsPrimaryKey`.
