# Large calls with many arguments kill a node

Status: fixed

**Found by.** A tester of the fix for [the shares of memory](shares-of-memory-exceed-the-node.md).

**How it showed.** Twelve databases each loaded 45,000 rows of 20 integers in one call of 30 MB, at the same time, and a node of 3 GiB reached
2,652 MiB. Three databases with four such calls each, of nulls, had it killed within 12 s.

**Cause.** Only a call's JSON was counted. Decoded, a value takes up to three times as much, and each statement kept alive the array that its values
were in before that grew: up to fifteen times the body in all. Calls were also decoded, any number at once, to refuse them and to read a socket's messages.

**Fix.** A large call keeps its first 4,096 values, and later statements are read again when they run (`hrana/room.go`). What is left beyond 512 KiB,
for a call of some thousand requests, is borrowed from the node as it is decoded, also by a read that overtakes. Those who only look at such a call take
turns. The two loads then peaked at 1,053 and 1,069 MiB, and every call was done.

**Test.** `hrana.TestADecodedCallTakesLittleMoreThanItAskedFor`, `hrana.TestEveryStatementOfALargeCallHasItsOwnArguments`,
`hrana.TestOnlyGlancesThatNeedRoomTakeTurns`, `database.TestADecodedCallBorrowsFromTheNode`.

**Cost.** Arguments beyond a call's first 4,096 are read three times. A call of thousands of requests can get `NOT_APPLIED` on a node that has lent all it can.
