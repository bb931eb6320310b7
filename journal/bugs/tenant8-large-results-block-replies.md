# Large results delayed or dropped everybody's answers

Status: fixed

**How it showed.** One read-only token asked a node that was not its leader for results of 27 MB. Other tenants'
forwarded calls waited behind them, and some of their replies were dropped.

**Cause.** All calls and replies to one node shared one queue, and what did not fit into it was dropped.

**Fix.** Calls and replies of over 64 KiB have a channel of their own, `transport.Bulk`. Inquiries about them go the same
way, or one could overtake a reply and have it taken for lost. Large ones
[take turns](large-messages-share-a-queue.md).

**Test.** `route.TestALargeCallOrResultHoldsUpNoSmallOne`, `route.TestALargeResultThatIsLostIsMissed`.

**Cost.** The peer protocol is version 2, so nodes of this build and of earlier ones refuse each other's links: all must
be restarted together. Each frame has 4 bytes more, and each link one more queue of up to 80 MiB.

**Found by.** The search for bugs in 31ebb87.
