# A service token listed others' deleted databases, and could have a node killed

Status: fixed

Also: service-token-lists-others-deleted-databases, service-token-kills-a-node-with-bodies, list-of-changed-databases-is-not-audited, followers-of-the-feed-learn-no-other-node.

**Found by** the tester of tokens.

**How it showed.** A read-only token for one customer got every deleted database's name from `GET /v1/databases?deleted=true`. With 350 connections, each with a body of 8 MiB for that `GET`, it had a node killed for memory.
A list of changed databases left no audit line, and a token of the scope `feed` could not ask where the other nodes are. `"match": null`, or an empty `FLOTILLA_MATCH`, made a token for all databases.

**Cause.** A scope was given a route with all that the route could do. The routes had been written for admins, and a new `GET` was open to `observe` by default.

**Fix.** `api/scopes.go` lists each scope's routes, and for a service the parameters too. Whatever is not listed is refused. A body may exceed 16 KiB only with an admin token on a route that has fields, and is then in the budget of bodies.
A limit that is null, and a pattern that is empty, are refused.

**Tests.** `api/scopes_test.go` tries every route with every scope.

**Cost.** None.
