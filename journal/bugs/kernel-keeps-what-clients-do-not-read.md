# The kernel keeps megabytes for each client that does not read

Status: fixed

**Found by.** A tester of the fixes for clients' memory.

**How it showed.** With no token, 200 connections each asked 400 times for a file of the console, and read nothing. The node's send buffers then had 569 MiB, though
strangers may hold 256 MiB in all. A token's unread results left 507 MiB there, and none of it counted as lent. The node went on serving.

**Cause.** Linux takes up to 4 MiB for each connection, and a response stops counting once the kernel has it.

**Fix.** On Linux, the client port has the kernel take only about 32 KiB beyond what it can send (`TCP_NOTSENT_LOWAT`). The same clients leave 6 MiB and 1 MiB.
What is sent and not acknowledged, and what is received and not read, is still for the kernel to bound.

**Test.** `fastpath.TestTheKernelKeepsLittleForAClientThatDoesNotRead`.

**Cost.** A result counts against its database's share until its client has read nearly all of it. On loopback an export of 40 MB and a result of 27 MB
took no longer. No other network was measured. The time to read a result, 30 s and 4 s for each MiB, now covers what the kernel used to take: a client that
reads 3 MB at 55 KB/s, or 400 KB at 9 KB/s, got all of it before and is now cut off. At 80 KB/s it gets the 3 MB. Exports at all those rates still finish.
