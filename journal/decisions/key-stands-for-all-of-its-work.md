# A key stands for all of its work

Testers found a dozen ways in which `once`, `retry` and their likes reported what was not so. All had one of two causes: a key went to whichever write asked first, and an error spoke for its own call only.
Each client now has the same two small objects, a run and a key, in files of those names.

## Work that commits twice

| Option | Why not |
|---|---|
| Hold an ORM's commits back until the work returns | A `COMMIT` would succeed and be undone, and hooks would run early or twice. It is done only within Python's `transact`, whose work may have no other effects |
| Give the second transaction a key that is derived from the first | A repeat would have to run the work to reach it, and the work reads what its first half wrote |
| Record "finished", and call all else unknown | A job that is killed just after its only commit would be unknown for a day. That is the case that `once` is for |
| Have the node keep "partly" with the key | It needs a format, and nodes of 0.2.0 would call such a key done |
| **Record it under a second key** | Chosen. The client makes an empty write under `partly-` and the key's SHA-256. A repeat that is told "committed" sends `SELECT 1` under that key, which a node runs if the key is new, and does not record. It works with every node |

[What that cannot see](../bugs/key-cannot-see-all-of-its-work.md) stays open.

## Which transaction gets the key

- **One that changes no row gives it back,** by a rollback. A node's `rows_written` includes triggers. Python and TypeScript spend the key at the end if no other has, so that such work is done too. Go's `WithKey` has no end, so there only `Transact` spends it regardless.
- **One that has written and is rolled back ends the key for this call.** The next write is often a record of the failure, and a repeat would take that for the payment. A second try at the same work looks alike, and is refused too. Letting it commit, and marking the key if the work then fails, would block the payment for a day, while a refusal leaves the key free.
- **A loss gives it back,** and fences the run. The fence is set at the loss and not when the work ends: work that hides the error would otherwise go on to commit its second half.
- **One that begins after the commit only reads.** It takes no lock, so it cannot wait for the key's own transaction.
- **Python's `with_key` fails if its block wrote nothing,** since SQLAlchemy may flush after it. TypeScript's does not: no ORM of the guide flushes late, and a handler that is wrapped in it may well write nothing.

## Prisma

Starting each work in a turn of the event loop of its own mends the cases that were found, but not two works whose `findUnique`s are answered together. Refusing every `once` in a process with an unbound Prisma is simpler than reading the stack, but stops interactive transactions, which were right.
[The bug's page](../bugs/prisma-gives-a-key-to-another-caller.md) has what was built.

## Checking

One interpreter for each language runs the same programs. The table's 23 cases are the rules above. With the clients and the node of 0.2.0, 17 of the 22 that there were then failed in Go and in Python, and 19 in TypeScript.
Of the random programs, 40 seeds of 120 ops passed in each language, half of them with lost calls and answers. With 0.2.0 all 12 that were tried failed.

| Suite | Tests | Fail, and not on a file | Why |
|---|---|---|---|
| Django 3.2.25, 25 modules | 2,894 | 20 | 18 call a hash, `Reverse`, `StdDev` or `Variance`. One has a back-reference, and one stores times in another zone than UTC |
| Django 6.0.3, the same | 3,742 | 32 | Likewise, and `AnyValue`. One copies a column that does not exist, which a file takes for a string |
| SQLAlchemy 1.4.46, its suite for dialects | 401 | 0 | 11 fail on a file too, with the same list of requirements |
| SQLAlchemy 2.1.4, the same | 955 | 0 | 27 fail on a file too |

Django's suite found two mistakes in these very fixes: a refusal of computed patterns, and an error from `rollback()` after a savepoint that did not exist.
