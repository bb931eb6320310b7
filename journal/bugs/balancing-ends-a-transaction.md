# Evening out the leaders ended an open transaction

Status: fixed

**Found by.** `clients.TestJavaScript`, whose case "what is sent behind a refused BEGIN does not run" failed now and then: in 2 of 6 runs side by side.

**How it showed.** That case keeps a transaction busy for 15 s. An earlier one restarts a node. Some 20 s after that the balancer handed leaderships
back to it, and the transaction was lost in a healthy cluster. The calls that waited for it then ran, as they may. No answer was wrong.

**Cause.** Every transfer of leadership waited 2 s for a transaction, and then went ahead, whatever its reason was.

**Fix.** A transfer that the balancer asks for is given up in that case. One for a stop, a failing disk, a cut link or a replica that is to leave still goes ahead.
The price is that the balancer cannot move a database whose write lock is never free when it looks, every 50 ms for 2 s.

**Test.** `sim.TestBalancingEndsNoTransaction`. The JavaScript case is unchanged, and passed 18 of 18 runs side by side.
