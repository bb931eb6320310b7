# Clients for TypeScript and Python

**Problem.** Only Go could post exactly once without a hand-written loop. Python had no client that worked over HTTP.

Both copy [the Go client's five kinds of call](go-client.md) and its rules for addresses. What follows is where they had to differ.

## TypeScript

| Question | Chosen | Rejected |
|---|---|---|
| How to build on `@libsql/client` | Its interface, errors and results, with our own requests | Wrapping it with a `fetch` that retries. It speaks Hrana 2, so it cannot ask whether a transaction is open. It sends `COMMIT` after a step without an answer, and has no cursor. Each of those needed its bodies rewritten |
| What a connection is | None: each call opens and closes a stream, behind the PRAGMAs that were set. `last_insert_rowid()` is refused outside its batch or transaction | One shared baton. A slow call would bring back the PRAGMAs of before, and one request of a web server would read another's id |
| How a key and a lost transaction cross an ORM | `AsyncLocalStorage` | An argument, which no ORM passes on. The price is that it does not run in a browser |
| A second write under one key | Refused | Allowing it, as Go does. Two equal `INSERT`s would be applied as one, and a second transaction be reported as done before |
| HTTP | `node:http`, which knows whether a request has left | `fetch` alone. It can still be given |
| An integer beyond 2^53, without an `intMode` | A `bigint` | Throwing after the commit, as the stock client does |
| A git URL | A `package.json` at the top that stands for `clients/js` | `#path:clients/js`. npm 11 reads the manifest there, and then drops the path |

Node.js throws the error that a request is destroyed with where nobody can catch it, if the answer was already whole. A test of large results found that.

## Python

| Question | Chosen | Rejected |
|---|---|---|
| Leaving a silent node, in blocking code | Sockets time out ten times a second, and the call then looks around. Only probes, and an attempt that joins a slow one, have threads | A thread for each attempt. Waiting in `select`, which TLS 1.3 wakes with tickets that are no answer |
| When a transaction begins | As in `sqlite3`: at the first `INSERT`, `UPDATE` or `DELETE`. Within `once`, at the first read | At any first statement, as PEP 249 has it. Every reader would hold the database's one write lock |
| SQLAlchemy's default level | Called `READ COMMITTED`, which it is. `with_for_update()` takes the lock | Calling it `SERIALIZABLE` and dropping `FOR UPDATE`, as the dialect for files does |
| Alembic's rebuild of a parent | The node knows `_alembic_tmp_NAME` as it does `__new_NAME`. Alembic never turns foreign keys off, and was refused | Turning them off in the dialect, which SQLite ignores in a transaction |
| Django's functions, which are Python callbacks | Replaced by plain SQL in a statement's text. A time zone becomes a binary search among its changes of offset | Overriding Django's methods, whose signatures changed in 4.1. Time zones in the nodes, whose tables could differ, and which stock SQLite lacks |

A wrong guess: that those functions could simply repeat their arguments. One of Django's tests adds several durations in a row, and its statement passed 32 MiB. A long argument is now named in a subquery.
Ctrl-C in the middle of a step loses the transaction, like any step without an answer. A forked process drops its parent's sockets.

## Measured

`test/clients/js/speed.mjs` and `test/drivers/python/speed.py`, against the leader of three nodes on one machine with a load of 50 on 32 CPUs. The clients ran in turns, three times each.
Times are in ms, lowest to highest. A posting has five statements. No stock client for Python could be installed, so *plain* is Hrana through `http.client` and `json`, with no keys or retries.

| | TypeScript | `@libsql/client` | Python | Plain |
|---|---|---|---|---|
| Read one row | 0.88 to 1.27 | 1.52 to 2.05 | 0.82 to 0.90 | 0.79 to 0.88 |
| Write one row | 1.55 to 1.68 | 2.12 to 2.70 | 1.73 to 1.91 | 1.65 to 1.90 |
| A posting, as a batch | 1.71 to 2.17 | 2.36 to 2.60 | 1.71 to 1.90 | 1.57 to 1.92 |
| A posting, as a transaction | 5.6 to 6.6 | 8.9 to 11.0 | 5.7 to 9.0 | 6.1 to 7.0 |
| 100,000 rows in | 2,040 to 2,370 | 3,020 to 3,650 | 1,580 to 1,640 | 2,460 to 2,520 |
| 100,000 rows out | 520 to 590 | 790 to 850 | 600 to 670 | 650 to 690 |

Both pass the script of faults, and fail it with each of four plants. With random deadlines of up to 3 s, through pauses, kills, cuts and lost answers, they made 10,174 postings:
5,844 succeeded and are there once, 1,049 were reported as not applied and are absent, and 3,281 were unknown and are whole or absent. That check was the author's own.

## Outside suites

| Suite | Pass | Fail | Why |
|---|---|---|---|
| `libsql-client-ts` 9496c78, `client.test.ts` with `SERVER=test_v3`, also against 8c37632c | 132 | 36 | 33 open a file or `:memory:`. 3 expect other errors for `?tls=`, which is refused |
| SQLAlchemy 2.1.4's suite for dialects, with views, CTEs, JSON and levels of isolation | 988 | 51 | 39 fail on a file too, with the same list of requirements. 12 need an attached database |
| Django 6.0.3: 21 of its test modules, among them `db_functions`, `expressions`, `queries`, `schema` and `transactions` | 2,703 | 27 | 24 call a hash, `Reverse`, `AnyValue`, `StdDev` or `Variance`. One has a back-reference, which RE2 lacks, and one stores times in another zone than UTC. One copies a column that does not exist, which a file takes for a string |

`make test` has Debian's SQLAlchemy 1.4, Alembic 1.8, Django 3.2 and pandas 1.5. Its tests also pass with 2.1, 1.18, 6.0 and 3.0 on Python 3.13: give `FLOTILLA_PYTHON`.

## libSQL's stateless APIs

Each request becomes a pipeline, so keys, tokens and limits need nothing new. A list of statements is one transaction and its failure an HTTP error, as libSQL's documents say. Its server runs them one by one and answers 200.
Results beside an error would claim writes that were undone. DBeaver's driver, by its source, reads both forms; it was not run.
A two-byte value takes thirty in Hrana, so such a list is limited to 1 MiB, and room for its growth is reserved first.

## Details that the manual leaves out

These hold for 0.2.0.

### Python

An `executemany` is all or nothing even if `isolation_level` is `None`. A node cannot call functions in Python. A savepoint needs a transaction, which it begins unless `isolation_level` is `None`.

SQLAlchemy's URL takes the parameters of the Go client's, and Django's `OPTIONS` go to `connect`. Django's `atomic()` takes the write lock.
