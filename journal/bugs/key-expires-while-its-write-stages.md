# Staging used up a key's lifetime

Status: fixed

**Found by.** The tester of large writes and reads.

**How it showed.** With `--key-lifetime 10s`, a keyed write succeeded after 27 s, and its repeat at once got `IDEMPOTENCY_EXPIRED`. Nothing was applied twice.

**Cause.** The key was dated before the write was staged. So were the record of an interactive transaction's commit, and the keys of small calls in the same turn.

**Fix.** A staged unit ends its rows with a mark, and they take their date from the row after that (`database/keystaging.go`). The next leadership adds it. If the leader dies first, the
first repeat or the next key does. The mark is an ordinary row to 0.1.0, so the fix needs no `cluster upgrade`.

**Test.** `database.TestAKeysLifetimeBeginsWithItsCommit`, `TestTheResultOfAStagedWriteExpiresInAnIdleDatabaseToo`.

**Cost.** Two rows and one small commit for each keyed write that is staged. If its leader dies at that moment, the result can be kept for longer than its lifetime.
