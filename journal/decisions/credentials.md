# Scopes, the audit log, and changing the secret

**The problem.** In a trial as a new user, Prometheus and the sign-up service each needed a token that could delete every firm. Nothing recorded who
had done what. Changing the secret stopped the cluster for 19 s, and then every firm was refused until it had a new token.

The options below were reasoned, and only the chosen ones built. None touches a tenant's call but for one comparison, so no cost was measured.

## Scopes

| Choice | Against it | Chosen |
|---|---|---|
| `admin` with a claim that narrows it | d1d15c9 ignores claims that it does not know, and would grant everything | A `scope` claim in place of `admin` |
| A list of tokens in the root database | Every scrape would depend on the root, just when metrics matter most | Signed tokens, and the existing list of revoked ids |
| `provision` makes tokens only for what it created | The service that renews tokens is the same one, and its own token is renewed too | Any database. The guide says that it can so reach rows |
| A token dies with the one that made it | An operator's token lasts a day, and Prometheus's a year | It outlives it. The audit line has the id of each token made |

One table, in `api/scopes.go`, holds the rule. The audit log uses it too: whatever is no `GET`, or is open to no scope, is an act. So a new request is audited without anyone's remembering to.

## The audit log

It goes to the node's log. A replicated table would survive a crash, but every act would then need the root's majority, a rescue included.
The price is that a crash or a stalled reader can lose lines. Statements are left out, since their literals are tenants' data.
Someone who mistakes a token for its id puts it into a URL, so whatever looks like a token is taken out of the line.

## Changing the secret

Nodes share one certificate, and check each other's batons and tokens. So all must trust the new secret before any signs with it, and all must sign with it
before any drops the old one. That makes three steps. Reading the files again on a signal would save the restarts, but the order would be the same,
and open links, cached tokens and the data directory's fingerprint would each need a way to change in place.

`security.TestTheSecretChangesUnderLoad` goes through the three steps beside writers that never repeat a call, and carries one stream through all nine restarts.

## Details that the manual leaves out

These hold for 0.2.0.

### The audit log

| Field | Says |
|---|---|
| `subject`, `token_id` | Who, from the token. `flotilla token --admin` takes `--subject` too |
| `from` | The connection's address, which may be your proxy's |
| `action`, `database` | The method and the whole URL, which may have 8 KiB, or `sql`. Statements are not logged |
| `with` | What else the body asked for, such as a fork's name, a migration's name or the lost nodes |
| `made`, `scope`, `for` | The id, scope and subject of a token that it made. After a leak, revoke these too |
| `outcome` | The HTTP status, or `aborted`. For SQL: `answered`, `not_applied`, `unknown` or `rejected` |
| `request` | The same in both lines of one request |

Requests without a good token, and those of a database's token, are only counted. A request that its token may not make gets only the second line.

If [the log's reader](../../docs/guides/operate.md#monitoring) stalls for 0.1 s, lines wait for it in `tmp/audit` of the data directory, through a crash too. A restart may repeat some. On a full disk it has room for 1 MiB, and then acts are refused.
Once 1 MiB is waiting, the lines of refused requests are dropped and counted. No act goes without its lines: from 16 MiB that node answers `NOT_APPLIED` to SQL with an admin token
and to the scope `provision`, and from 32 MiB to all that it would log.

### The client port

New connections use a renewed pair a second
after the files change, and the old pair until both files match and the new certificate is whole and valid.
