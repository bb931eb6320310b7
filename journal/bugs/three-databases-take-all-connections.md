# Three databases could take all of a node's connections

Status: fixed

**Found by.** It was a known issue.

**How it showed.** With their sockets, or with calls that lacked their last byte, they left a fourth database's call without an answer.

**Cause.** Each could have a third in sockets, and over HTTP [only an owner of more than half](one-token-takes-all-connections.md) gave way.

**Fix.** Sockets leave a sixteenth of the connections to HTTP, and a database must leave as many as it has. On a full node, every owner of over a sixteenth gives way.

**Test.** `api.TestThreeDatabasesCannotTakeAllConnections`.

**Cost.** Beside one database with all its sockets, a second gets a little fewer, and a third half. On a full node, the slow transfers of more owners are cut.
