# A call that was sent straight to a leader whose read hung was never answered

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** The leader's reads of one file were held up. A call through another node got its rows. The same call at the leader had no answer after 75 s.

**Cause.** Only forwarded calls were given up. A local one shared its memory with the thread that hung.

**Fix.** Once the node's reads have hung for 10 s, the router gives up its own attempts as it does another node's, and repeats or traces them at the next leader (`route/local.go`).
An attempt has its own copy of any body whose memory is used again, since its thread may wake at any time.

At first a read that its leader had referred back to this node went past that code, and crashed the node. The tester of overload found that (referred-report-crashes-a-follower).

**Test.** `route/hang_test.go`, `route.TestACallCanVisitTheNodeThatTookIt`.

**Cost.** One copy of up to 32 KiB for each call that runs where it arrived. While a read hangs, the node's sound calls of over 10 s are given up too, as forwarded ones were.
