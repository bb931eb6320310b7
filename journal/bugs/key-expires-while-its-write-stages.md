# Staging uses up a key's lifetime

Status: open

**Found by.** The tester of large writes and reads.

**How it shows.** With `--key-lifetime 10s`, a keyed write succeeded after 27 s, and its repeat at once got `IDEMPOTENCY_EXPIRED`. Nothing was applied twice.

**Cause.** The key is dated before the write is staged.

**To try.** Count the lifetime from the commit.

**Test.** `large.TestAKeysLifetimeBeginsWithItsCommit` is expected to fail.
