# A revoked token held all of a node's connections, and memory with each

Status: fixed

**How it showed.** A token that was revoked and expired, of a database that was deleted, opened WebSockets until nobody else could connect, and kept them for good.
Each idle socket could also hold 290 KiB.

**Cause.** A `hello` was judged by its signature alone, nothing ended an idle socket, and no database had a share. Each socket kept a decoder as large as its largest message.

**Fix.** The leader is asked at each `hello`, and again at each ping. A socket closes when its token has ended, once its requests are answered, and when a ping goes unanswered.
A client that does not finish the close is dropped after 5 s; the library would wait for ever on a frame that is cut short. A database has a third of a node's connections for sockets, and 4,096 at most.
Decoders are pooled. An HTTP connection whose token the leader has refused counts as [a stranger's](crash3-strangers-take-memory.md).

**Test.** `api.TestARevokedTokenGetsNoSocket`, `TestASocketEndsWithItsToken`, `TestASocketEndsThoughItsClientWillNot`, `TestASocketThatSendsRequestsNeedsNoPong`, `TestOneDatabaseHasAShareOfTheSockets`,
`TestAnIdleSocketKeepsNothingOfItsMessages`.

**Cost.** With a database's token, a `hello` takes a call to the leader, and an idle socket one every 30 s, which wakes its database. A client that neither sends nor answers pings loses its socket after a minute.
A socket that is open at a revocation is closed up to 30 s later, not at once.

**Found by.** The search for bugs in 31ebb87.
