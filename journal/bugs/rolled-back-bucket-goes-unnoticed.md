# After the bucket was rolled back, status said ok of writes that could not be restored

Status: fixed

**How it showed.** A database's first file was lost with the bucket's last seconds. Its later writes went up, and counted as saved for up to an hour.

**Cause.** Each minute a node looked only for the packs of its own process, and not for bases, documents, mended or regrouped logs, or earlier packs.

**Fix.** A rollback takes the newest objects. So each minute a node plans the chains that have got such an object since, and the one with the newest
object before that, by the store's clock. If a database's newest object is gone, it plans them all.

**Test.** `saver.TestARollbackOfTheStoreIsFoundWithinAMinute`. `saver.TestDamageIsFoundUnasked` wanted `failing` a day and a minute after the damage, which
held only while that was found late. It now looks two minutes sooner.

**Cost.** One more listing a minute for each node, and up to two for each base, document or mend. The status can be wrong for that minute.

**Found by.** The tester of backup.
