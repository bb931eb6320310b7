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

- **One that changes no row gives it back,** by a rollback. A node's `rows_written` includes triggers. Python and TypeScript spend the key at the end if no other has, so that such work is done too. Go's `WithKey` has no end, so there `Transact` and `Retry` do that. In Python, a statement that changes no row is followed by a derived key, which Django's `save()` needs.
- **One that is rolled back ends the key for this call,** unless in Python it has only read and no exception is under way, which is how SQLAlchemy ends every read. The next write is often a record of the failure, and a repeat would take that for the payment. A second try at the same work looks alike, and is refused too. Letting it commit, and marking the key if the work then fails, would block the payment for a day, while a refusal leaves the key free.
- **A loss gives it back,** and fences the run. The fence is set at the loss and not when the work ends: work that hides the error would otherwise go on to commit its second half.
- **One that begins after the commit only reads.** It takes no lock, so it cannot wait for the key's own transaction.
- **`withKey` and `with_key` fail if their work has made no call,** since its write may have left the context. A read through SQLAlchemy does not count, since that may flush after the block. Failing all work that writes nothing stopped the repeat of `get_or_create`.

## Prisma

Starting each work in a turn of the event loop of its own mends the cases that were found, but not two works whose `findUnique`s are answered together. Refusing every `once` in a process with an unbound Prisma is simpler than reading the stack, but stops interactive transactions, which were right.
[The bug's page](../bugs/prisma-gives-a-key-to-another-caller.md) has what was built.

## Checking

One interpreter for each language runs the same programs. The table's cases are the rules above. With the clients and the node of 0.2.0, 17 of its first 22 failed in Go and in Python, and 19 in TypeScript.
Of the random programs, 40 seeds of 120 ops passed in each language, half of them with lost calls and answers. With 0.2.0 all 12 that were tried failed.

| Suite | Tests | Fail, and not on a file | Why |
|---|---|---|---|
| Django 3.2.25, 25 modules | 2,894 | 20 | 18 call a hash, `Reverse`, `StdDev` or `Variance`. One has a back-reference, and one stores times in another zone than UTC |
| Django 6.0.3, the same | 3,742 | 32 | Likewise, and `AnyValue`. One copies a column that does not exist, which a file takes for a string |
| SQLAlchemy 1.4.46, its suite for dialects | 401 | 0 | 11 fail on a file too, with the same list of requirements |
| SQLAlchemy 2.1.4, the same | 955 | 0 | 27 fail on a file too |

Django's suite found two mistakes in these very fixes: a refusal of computed patterns, and an error from `rollback()` after a savepoint that did not exist.

## Speed

Old and new took turns call by call, against one node on a busy machine. The medians, in ms, new and then old:

| | TypeScript | Python |
|---|---|---|
| Read one row | 0.45, 0.44 | 0.56, 0.54 |
| Write one row | 0.54, 0.53 | 0.64, 0.62 |
| A posting, as a batch | 0.75, 0.72 | 0.73, 0.71 |
| A posting, as a transaction | 3.59, 3.34 | 3.45, 3.35 |
| 100,000 rows in | 1,770, 1,140 | 1,186, 1,160 |
| 100,000 rows out | 399, 487 | 585, 564 |

So a small call costs 2 to 7% more, for its headers and the record. The large ones vary more than they differ: an earlier run had 2,480 and 2,410 for TypeScript's rows in, and 821 and 702 for its rows out.
In Go, whole runs took turns and varied by a factor of two, with neither build ahead.
