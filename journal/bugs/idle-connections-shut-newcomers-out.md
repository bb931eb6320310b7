# Idle connections shut newcomers out

Status: fixed

**Found by.** A tester of the fix for [connections that kill a node](connections-with-a-token-kill-a-node.md).

**How it showed.** A node of 512 MiB had its 2,048 connections, each idle after one pipeline call of 20 KB. Another database's client got no answer in 15 s.
After calls of a few bytes it was served.

**Cause.** In a crowd only the fast path closed its idle connections. One that had gone to `net/http`, with a large call or a cursor, kept its place for five minutes.

**Fix.** Once nine places in ten are taken, those too are closed after 2 s of idleness. Only their reading is ended, so a call that runs is answered. Of
2,009 writes that were timed to meet that moment in such a crowd, 377 found their connection closed, and none of these was applied.

**Test.** `api.TestIdleConnectionsOffTheFastPathMakeRoom`.

**Cost.** At a crowded node, a call can cross the closing of its connection, as it could on the fast path. One whose head has come
only in part can get a plain 400, and does not run. An idle WebSocket still keeps its place.
