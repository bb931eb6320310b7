# The clients changed some values on their way

Status: fixed

**Found by.** Three testers. The first was a known issue.

**How it showed.** Five ways.

- TypeScript stored an object as `[object Object]`.
- A column named `length` read as the number of columns, and Kysely could not reach it.
- Python stored pandas' `NaT` and `Decimal("NaN")` as those words, and bound a set in any order.
- Go could not scan a plain `DATE` into a time.
- With `intMode: "number"`, a large integer threw after its write had committed, with no outcome.

**Cause.** Each was a fallback, or a copy of what `@libsql/client` does.

**Fix.** The values are refused, a `DATE` is a time as with `mattn/go-sqlite3`, and that error says that the write is committed.
Drizzle slices a row by its `length`, and Kysely reads the same property by name. Refusing such a result would have stopped Drizzle and Prisma, which were right. So the property is a getter that gives the count to the methods of arrays, and otherwise the column. Prisma's rows stay as they were.

**Test.** The tests of values in each language, and "a column named length reads as its value".

**Cost.** Each read of such a column looks at one frame of the stack. Go 1.26 does not tell a driver what a value is scanned into, so a `DATE` in a string now has a time of day.
