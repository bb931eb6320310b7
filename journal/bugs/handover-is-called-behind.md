# A change of leader made the backup `behind` for a moment

Status: fixed

**Found by.** Three testers, each in passing.

**How it showed.** With no fault, or a slow bucket, the status said that a database was "not known to be saved up to 5m0s ago".

**Cause.** A new leader knows nothing until it has listed the chain, and then only the time of its last saved change, which may be long ago.

**Fix.** For its first 15 s that raises no alarm, unless the node has just started, its store fails or the chain has no base. The lag still shows it.

**Test.** `saver.TestAHandoverIsNotCalledBehindAtOnce`.

**Cost.** A database that is truly behind and changes its leader is not counted for those seconds.
