# After the loss of all nodes, a recovery lacks the last seconds

Status: open

**Found by.** It was a known issue.

**How it shows.** It lacks about five seconds of acknowledged writes, or more if the bucket was away, and any revocation that was answered with a warning. It exits 0, since the bucket has no trace of them.

**Cause.** A write is acknowledged once two disks have it, and uploaded afterwards.

**Why it has no fix.** What only destroyed disks held cannot be recovered, so the answer would have to wait for the upload. Every write would then take the store's round trip, and
none would succeed during its outages. That breaks the promise that the bucket never delays a write. It was not built.
An application can wait for a write that matters: `flotilla db history` gives a bookmark only once the present is saved.

**Test.** `saver.TestTheArchiveAloneHasEveryAcknowledgedWrite`.
