# WebSocket ends at the node that accepted it

**Problem.** Hrana over WebSocket has state of its own: streams, cursors, and stored SQL that all of
a socket's streams share. Behind a load balancer the socket is rarely at the leader, and the leader
can change under it.

**Options.** Tunnelling the socket to the leader would give the leader a second protocol, and end
the socket at every failover. It was not built. Instead the accepting node turns each stream's
requests into pipeline calls with a baton, so routing, retries, limits and outcomes are those of
HTTP.

- A request's JSON is passed on as it came. Stored SQL is put around it as `store_sql` and
  `close_sql`. Writing the text into each step would let a small batch grow to gigabytes.
- Each call ends in `get_autocommit`. A stream that is outside a transaction is then closed without
  asking the leader, so the open, execute and close of `@libsql/client` are one call and not two.
- A cursor is a batch whose result is handed out in parts. No row may be shown before the call has
  committed, so the leader holds the whole result either way.

**Requests that pile up go together.** A baton allows one call at a time, so a client that sends
without waiting would still pay a round of replication for each request. 5,000 inserts sent at once
on one stream, to three nodes that shared two cores with the client, on a RAM disk:

| | Three runs, ms |
|---|---|
| A call for each request | 2,553, 2,396, 2,286 |
| All that is waiting, up to 16 KiB, in one call | 200, 105, 137 |

The first version joined any requests. But the leader runs a read-only transaction on a snapshot,
and has to refuse what follows its `COMMIT` in the same call. A call now ends at anything that looks
like the end of a transaction.
