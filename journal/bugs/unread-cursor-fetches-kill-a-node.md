# A socket that did not read its cursor's answers got a node killed

Status: fixed

**Found by.** The tester of overload.

**How it showed.** A read-only client sent 480 fetches for rows of 6 MB, and read nothing. The kernel killed a node of 3 GiB within ten seconds.

**Cause.** A fetch counted for 16 KiB, but queued a whole spooled row.

**Fix.** At most 32 KiB of an answer is queued, and a fetch counts for that. A larger row goes to the socket's writer piece by piece, and its stream waits meanwhile.
The same load now peaks at 149 MiB.

**Test.** `overload.TestAnswersToFetchesThatAreNotReadAreBounded`.

**Cost.** Such an answer comes in several WebSocket frames, and later requests of its stream run only once it has been sent.
