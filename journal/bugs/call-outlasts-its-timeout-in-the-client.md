# A call waited in the client past its timeout, and a short timeout ended `changes()`

Status: fixed

**Found by.** The testers of the drivers and of the feed.

**How it showed.** With the nodes paused and a timeout of 2 s, the last of 200 TypeScript calls ended after 20 s. With a timeout under 4 s, a reader of a quiet feed failed.

**Cause.** The clock began once a call had one of the client's slots. A read of the feed always asked the node to wait for 4 s.

**Fix.** The clock begins with the application's call, and covers the wait for a slot and for a token. In Go, `Batch` and `Transact` bound their wait for the pool; that of `Exec` and `Query` is in `database/sql`, where only the context can. The feed's wait is a third of the timeout at most.

**Test.** "a call's time includes its wait in the client", `TestTheTimeoutCoversTheWaitForAConnection` in `clients/go`, and a test of the feed's wait in each language.
