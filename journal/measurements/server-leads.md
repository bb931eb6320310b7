# Leads in the server that nobody has followed

Each was seen once by a tester, or found by reading. None has a case.

## Stock clients

- `recursive_triggers`, set within a `transaction()`, is gone afterwards with no refusal.
- A `PRAGMA foreign_keys = ON` that SQLite ignores, within a transaction, clears the note of a missed `OFF` all the same. A later cascade then runs, where on a file the keys would still be off.
- Go stores `[]byte(nil)` as an empty blob, where a file has NULL.
- A Go connector's hook gives each connection's first use a baton. There, `BEGIN IMMEDIATE` or a script without its `COMMIT` passes the guards, as it must on a `sql.Conn`.
- On a socket with 512 requests in flight, or a pong that takes over a second, `closesAfter` misses the close, and a script without its `COMMIT` would succeed.
- The console forgets `PRAGMA foreign_keys = OFF` when it is reloaded. After a pasted transaction is refused, it needs two `ROLLBACK`s.

## Tokens

- A keyed write's error can quote a value, and is replayed to another token after that row is deleted. Only results with rows belong to one token.
- A `--no-ddl` token creates `NAME_stat` through FTS3's `automerge`.
- A token of the scope `feed` reads and exports a suspended database. No document says whether it should.
- With over 1,000 revoked tokens, one revocation at a node whose clock is far ahead raises `Through`, which ends good tokens everywhere.
- If both of a leader's clocks stand still, it takes a revoked token's SQL until it hears. That needs the node which took the call to have missed the revocation too.
- An imported file keeps its migrations' bookmarks, which can name an earlier database of the same name.
- A certificate that is renewed without its intermediate is taken. A node that starts while its certificate is half written exits.

## Usage

- Under a wrong clock it goes to a wrong day, and the right one is not marked incomplete.
