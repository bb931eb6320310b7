# The APIs without streams answered 400 for calls that had committed

Status: fixed

Also: stateless-list-without-begin-commits-half, stateless-400-has-committed, stateless-list-ignores-foreign-keys-off.

**Found by** the tester of drivers, and the tester of clients.

**How it showed.** `[INSERT, bad INSERT, COMMIT]` and `[INSERT, BEGIN, INSERT]` got 400 with their first row stored. So did `INSERT OR FAIL`, with only the message's text to say so.
And a list that began with `PRAGMA foreign_keys = OFF` got 200, and deleted the children.

**Cause.** The node left its own `BEGIN` out if any statement began or ended a transaction, and otherwise put it ahead of everything, where SQLite ignores that PRAGMA. The answer dropped `not_undone`.

**Fix.** A list whose `BEGIN`s and ends do not pair is refused before it runs. `PRAGMA foreign_keys` at either end stays outside the node's transaction, and elsewhere is refused.
A call that has committed a part and then fails gets 500 with `"not_undone":true`, since every 4xx means that nothing was changed.

**Test.** `clients.TestTheAPIsWithoutStreams`.

**Cost.** None.
