# `backup rekey` locked the archive on a store that answers 403 for a missing object

Status: fixed

**How it showed.** On a mock of such a store, the backup was `failing` after a rekey, and exports were refused.

**Cause.** The first key is read first, which a rekey has deleted. The others were looked for only after a 404.

**Fix.** They are looked for after a refusal too. On such a store a lost object still shows as a refusal, and not as a loss.

**Test.** `backup.TestARekeyedArchiveOpensInAStoreThatRefusesMissingObjects`.

**Cost.** One more listing for each refused reading of the key.

**Found by.** The tester of contracts.
