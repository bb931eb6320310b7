# One tenant kills a node by not reading its refusals

Status: fixed

**Found by.** A tester of the fix for [the shares of memory](shares-of-memory-exceed-the-node.md).

**How it showed.** One database had calls of 200,000 requests refused, and left the answers unread. After 182 of them, within a minute, the kernel
killed a node of 3 GiB.

**Cause.** `NOT_APPLIED` and `OUTCOME_UNKNOWN` are repeated for each request, which can make 15 MB. Only results were charged to the budget while they
waited for their readers.

**Fix.** Those answers are charged too. If there is no room, only the first 16 requests get their errors, with the baton, and the call stays charged until that
has been read. The same load then peaked at 545 MiB.

**Test.** `admission.TestUnreadRefusalsStayWithinTheBudget`.

**Cost.** While a database's budget or the node's is full, a refused call of over about 100 requests gets fewer results than it has requests. A client
may report that as a protocol error. [Sockets are spared that](brief-refusal-ends-a-stream.md), and [now all are](call-that-never-ran-is-not-told-so.md).
