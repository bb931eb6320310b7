# A megabyte of stored semicolons was scanned for every step

Status: fixed

**How it showed.** A read-only token named it in 199,000 steps. The call ran far past its time limit, and its database
answered nobody. A node that only refused such calls was busy for minutes.

**Cause.** Flotilla skips empty statements itself, and only SQLite looked at the clock. A refusal classified the same
text again for each step.

**Fix.** A stored text is classified once, when it is stored. After any request that SQLite may not have timed, which is
a failed one or a script, the clock is checked before the next is looked at. Such a call also moves to a reader, as any
long read does.

**Test.** `database.TestStoredSQLIsOnTheClock`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
