# A request was carried out after its deadline, if the clock was set back

Status: fixed

**How it showed.** A node issued a deadline of 10 s, its clock was set back, and it carried the request out 12 s later.

**Cause.** A deadline was a reading of the wall clock, judged by whichever node got the request.

**Fix.** A deadline names the node and process that issued it, and has both of that process's clocks. Any other node asks it. It has passed once either
clock says so, since the monotonic one stands still while a machine is suspended. Without an answer, or after a restart, the request is refused.
A plain number, as older nodes issue, is still taken, and judged by a clock that does not follow a step back.

**Test.** `simulation.TestADeadlineGoesByItsIssuersMonotonicClock`.

**Cost.** The deadline's text is no longer a number, and an older node answers it with 400. Behind a load balancer a request costs one more call, and gets 409 if the
issuer has gone meanwhile.

**Found by.** The search for bugs in 31ebb87.
