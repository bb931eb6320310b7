# A restore to a time lacked a write that had been acknowledged before it

Status: fixed

**How it showed.** One fork of 1,363 lacked a write that was acknowledged 11 ms before its time. It came just after restarts, so we first blamed a change of leader, wrongly.

**Cause.** A leader answers once an entry is committed, and two followers are enough for that. But the change was dated when the leader applied it, which waits for its own disk.
So the date was late by as long as that disk lagged.

| Option | |
|---|---|
| Date it by its entry | That is when its round began, so a restore could include a write that was sent after its time. e165069 had removed that |
| Answer only once it is applied | A leader's slow disk would delay every write |
| **Note the time as the commit index passes it** | Chosen: `File.NoteCommitted`, before any answer |

**Test.** `sim.TestAWriteIsNotDatedAfterItsAnswer` failed at its first seed before.

**Cost.** A look at the clock, only with backup on and the commit ahead of the file. It was not measured.
