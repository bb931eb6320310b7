# The TypeScript and Python clients and the service token, checked

Attempts to make them lose or double a write, change a value, or allow too much, at c94f4b6c, by a reader who had written only their `changes()`.
All ran against one secure node. The verdicts are model-labelled.

## What broke

| Attempt | What happened | Now |
|---|---|---|
| `once` around a batch, twice with one key, in both clients | The row was written once, but **both calls returned true**, since the repeat got the first result. Whatever the caller does on true was done twice | The batch runs as a transaction with the key. A lone statement or a script is refused there |
| A `Uint8Array` of another realm, as from `node:vm` | It was stored as the text `1,2` | It is a blob. So is an `ArrayBuffer`, and a `Date` is a number |
| Python's `executemany` fails halfway with `isolation_level=None` | It kept no row, where `sqlite3` keeps the earlier ones | As designed, and the guide says so |

## What held

- Two callers of `once` with the same 40 keys, and a plain write after each, through a proxy that cut 3% of its reads. Three runs for each client, 87 cuts in all: each key was true once, and each row was there once.
- 20,000 random values came back from Python unchanged. 400 random histories of conflicts, scripts and transactions left the same rows as `sqlite3`, but for the case above.
- `--no-ddl` and `--read-only`: 464 attempts through pipelines, scripts, stored SQL, cursors and the three stateless routes changed nothing that they may not. Nor did the baton of an admin's stream or open transaction.
- `--match`: names outside the pattern got 403 on each route whether they existed or not, and were in no page of the list.
- 16 stateless requests with open, stray or oddly spelled transactions: none answered 200 without having committed.

## Left as it is

- As in `@libsql/client`, any other object is stored as its text, even a `Float32Array`.

Not tried: WebSockets, changes of leader (which `test/drivers` has), and the ORMs beyond their own tests.
