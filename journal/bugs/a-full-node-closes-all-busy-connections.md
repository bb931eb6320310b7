# One connection too many had a full node close all its busy ones

Status: fixed

**Found by.** A reader of [the fix for three databases](three-databases-take-all-connections.md).

**How it showed.** Only in a unit test: with four busy databases on a full node, one newcomer closed all 160 connections after their next answers.
On a real node that would be some 12,000 handshakes at once, for which it has a fifth of its CPU.

**Cause.** Every owner of over a sixteenth gave way for a whole second, however much room there was by then. Among fewer than sixteen equal owners, that is all of them.

**Fix.** An answer closes its connection only until a sixteenth of them are free.

**Test.** `fastpath.TestAFewBusyOwnersGiveUpOneShareOfTheConnections`.

**Cost.** None seen.
