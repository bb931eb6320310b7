# Behind `deploy/haproxy.cfg`, a WebSocket to a silent machine hung for ten minutes

Status: fixed

**How it showed.** A busy `@libsql/client` on `ws://` had no answer for 600 s after one machine fell silent, although the others served.

**Cause.** A socket had the timeout that is meant for imports. The client sends no pings, and the calls that hung took all of its 20 places.

**Fix.** `timeout tunnel 60s`, which is two of a node's pings. `tcp-ut` would also end an import that a sound node has paused, and miss a process that is stopped.

**Test.** `socket.TestHAProxyEndsASocketSoonAfterItsPingsDo`, which only reads the file. The tester's script showed the effect.

**Cost.** A node that stalls for over 30 s can lose its sockets. An HTTP call that is under way still waits for its own timeout, or those ten minutes, but holds up no other.

**Found by.** The tester of clients.
