# The console dropped a table whose copy lacked rows

Status: fixed

**Found by.** A tester of calls.

**How it showed.** A table was copied to `__new_w`, the application added a row, and `DROP TABLE w` in the query box succeeded. Any other client is refused.

**Cause.** The console puts each write [in a transaction](console-applies-one-write-twice.md), and a node compares the two tables only outside one.

**Fix.** The same call first has the `DROP` explained, outside the transaction, which compares them.

**Test.** `TestTheQueryBoxDropsNoTableWhoseCopyLacksRows` in `test/console`.

**Cost.** One more step in that call.
