# An attempt to break in

A reviewer who had not seen the code attacked a secure cluster of three on loopback, with the documents and the
binary, as a stranger and with read-only and read-write tokens. The code was read only afterwards, to fix what was
found. No attack read or changed anything that its token did not allow. Those that worked took memory, or room from
others.

## What worked

| Attack | Before | After |
|---|---|---|
| A read-only token stores 1 MB of SQL on each of 1,000 WebSockets | 1,340 MiB resident, and 32,768 sockets are allowed | 205 MiB; the 130th is closed, and a new socket is still served |
| It queues 500 requests of 15 KB on each of 100 sockets, behind an endless query | 1,025 MiB | 131 MiB; the sockets are not read |
| A *revoked* token sends eight request heads that announce large bodies, and no more | The database's rightful calls over 16 KiB got 503, and its large results were dropped | The rightful calls succeed |
| A trigger raises an error with escape sequences, which `flotilla sql` prints | They reached the terminal, as did cells in CSV | They are escaped. CSV stays exact in a file or a pipe |

Reading the code then showed two more ways to the first kind. A queued request kept stored SQL alive after
`close_sql`, and its call held a copy. And a cursor's memory was released when it closed, although its fetched rows
might still wait for a client that did not read.

## What was done

Every limit of a socket was sound, but there can be 32,768 sockets. So each now has an account. A request is charged,
before it is queued, the most that it can come to hold, and a stream, cursor or stored text keeps a part of that charge.

- **The first 64 KiB are the socket's own**, so that a flood cannot shut a modest client out.
- **The rest comes from a second budget.** Each request reserves 16 KiB for its answer, so sixteen honest sockets at full
  depth would have filled a database's share of the first one, and had its large results dropped.
- **Without room the socket is not read.** Refusing the one request would be wrong: a `COMMIT` sent behind a refused
  `INSERT` would commit half a transaction.

Only the leader knows of revocations, and it saw a call only once the body had arrived. Now a node sends it an empty
call before a token first takes from either budget, and remembers the answer for ten seconds. Small calls over HTTP
take from neither, and pay nothing.

What is left is in [security.md](../../docs/reference/security.md#what-is-not-defended): three hostile databases can fill a
budget, a database's own tokens can use up its shares, and a tenant in a migration's trial can pause it.

## What held

| Boundary | Tried |
|---|---|
| Other databases | Tokens of another; `..`, encoded, upper-case and NUL paths; system names; administration, metrics and profiles without an admin token |
| Tokens | `alg: none`, changed claims, cut signatures; expiry and revocation on an open socket and inside a transaction; a database deleted and imported again; a second `hello` with other rights |
| Batons | Another database's; a writer's open transaction continued and committed with a read-only token |
| Read-only | PRAGMAs as statements and as tables, `optimize()`, FTS commands, `ANALYZE`, `REINDEX`, `VACUUM`, savepoints, sequences, idempotency keys |
| The sandbox | `ATTACH`, `VACUUM INTO`, six ways to TEMP, twenty PRAGMAs, `sqlite_dbpage`, shadow tables, forbidden functions in defaults, checks and FTS4's `compress=` |
| Reserved tables | Renames however quoted, triggers, indexes, views, foreign keys, virtual tables whose shadow tables would take a reserved name |
| Imports | Seventeen files: views, triggers, indexes and foreign keys on reserved names, junk keys, shared root pages, damaged FTS5 data, odd headers, page sizes and encodings |
| Stack | 1.5 million nested conditions, 30 million brackets, 50,000 chained CTEs, 300,000 nested tokenizers, deep `MATCH` expressions |
| Memory and disk | Huge errors, column names and descriptions repeated through stored SQL; two million arguments; endless sorts and aggregates; a 3 GB transaction; 256 snapshots; large headers and `hello`s from strangers |
| Neighbours | While `instr()` ran without end, another database took 100 writes in 0.12 s, and revoking, deleting and SIGTERM all worked |
| Ports and logs | Five ambiguous request framings; garbage and TLS without a certificate on the peer port; no token or argument in the logs at level `debug` |

Not tried: TLS on the client port, attacks during a failover, the timeouts for slow clients, and the console in a
browser. Its page has a strict Content-Security-Policy, and its scripts assign no HTML.
