# The Go driver's WebSocket doubled and lost writes

Status: fixed

Also: go-pool-begin-swallows-later-writes, go-pool-keeps-foreign-keys-off-and-doubles-children.

**Found by** the tester of clients.

**How it showed.** A write that waited in a paused node was applied after `database/sql` had repeated it elsewhere. After `db.Exec("BEGIN")`, a pool's later writes were acknowledged and never committed.
A pooled socket kept `foreign_keys = OFF`. Sound writes were refused for a day after a program had exited without `Close`, and one that was frozen for longer wrote twice.

**Cause.** On `ws://` the driver reports a broken socket as `ErrBadConn`, and never resets a session. No note can tell a late original from a deliberate equal write, and no byte tells a pool's insert from a `sql.Tx`'s.

**Fix.** The hello of Hrana 1 is refused, with a message that names the same driver's `https://` URL. The notes and their package are gone. A data directory may still have their folder.

**Test.** `TestGoOverWebSocketIsToldToUseHTTP` in `test/clients`.

**Cost.** Such programs must change their URL.
