# When a busy database's leader died, most writes in flight stayed unknown

Status: fixed

**Found by** the tester who records clients' requests.

**How it showed.** With 1,000 writers to one database and no keys, a kill gave 399 to 743 of them `OUTCOME_UNKNOWN` within a second.

**Cause.** Each inquiry took one of the 256 places of those who wait on a group, and the router took a refused inquiry for the end of its call.
A term also fenced at most 1,024 attempts, though a database may have 2,048 calls under way.

**Fix.** Inquiries that arrive during one wait share the next. The router asks again while it has time, unless the leader says that it has no receipt at hand. The fence has room for 8,192.

**Tests.** `sim.TestAllOfABusyDatabasesCallsCanBeAskedAboutAtOnce` and `route.TestAnInquiryIsRepeatedAtALeaderThatIsBusy`.

**Cost.** An inquiry may wait for two rounds of heartbeats.
