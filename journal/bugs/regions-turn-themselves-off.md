# On a busy core, a cold database read two pages in three singly

Status: fixed

**Found by.** The engineer who profiled a sudden start.

**How it showed.** The disks did their 3,000 operations a second, and moved as little as a third of the bytes that they could.

**Cause.** A region counted as cached if its page was there just after the kernel had been asked for it. A thread that has to wait for the processor in between always finds it so, and each such hit sent the next two reads for single pages.

**Fix.** One read that does not wait both asks for the region and tells whether it was cached. [The decision](../decisions/sleeping-pages.md#regions) has the gain.

**Test.** `pages.TestABusyFileIsFetchedByRegionsOnce`.
