# Series, and transactions that a turn's calls share

**Problem.** A posting cost its leader about 70 µs, in a profile with no function over 3. Two causes were spread over all of it.

- **Code is cold.** By callgrind, a posting missed a 32 KiB cache for instructions about 7,000 times: 2,200 in SQLite, and 3,000 in the Go around its statements. The two sides do not fit together, so each of seven statements fetched both anew.
- **A turn repeats itself.** Each call had a transaction, and each key another. Together they copied, journalled and wrote 9.5 pages a posting, of which the turn had changed half before.

[The leader's turn](../measurements/leaders-turn.md) has the method, and the smaller changes.

## A series

The steps of a batch that need nothing from Go run in one call into C (`sqlite/series.go`, `database/series.go`). C only starts one statement after another, and stops at the first that does not simply succeed.
That one gets the executor's usual treatment, and so does everything after it.

| Option | A posting | |
|---|---|---|
| Save only the crossings | 1.3 µs, [by an earlier count](../measurements/executor-cost.md) | The wrong reason to leave it unbuilt |
| Run ahead, and let the executor go through each step afterwards | Not built | One path, but no fewer instructions. A check that came too late would have refused what was committed |
| On any failure, undo the series and run it step by step | Not built | A long statement would run twice |
| **Check ahead, and hand over the last statement** | **5.4% less** | Chosen |

A statement is left out if it is not compiled yet, returns rows, is watched for a stored row's sake, or may set off an action that its client does not expect.

**Test.** `TestASeriesGivesWhatSingleStatementsGive` sends random batches to two databases, as each kind of client. One gets a new comment in every statement, and so never forms a series.

## A shared transaction

A call that is one series from `BEGIN` to `COMMIT` leaves out its `COMMIT`, and the next leaves out its `BEGIN` (`sqlite/shared.go`, `database/shared.go`). A lone write joins likewise, and so do keys.
Its stream may stay open, as our own clients' do, if it differs from a new one only in its counters and stored SQL.
The real commit comes before any other kind of call, at the end of the turn, after 30 pages, or as soon as the file grows. So the call that made it grow is the one that a full disk refuses.

No response is released before the turn's commit, so a failure can put all those calls back in the queue. That costs the connection, and the database then shares nothing for 10 s, twice as long after each further failure.
A database never shares if it is large enough to stage its writes, or has a table that leaves work to a commit. **Both kinds of those were wrong at first:**

- A full-text index wrote one call's terms during the next, which was billed for them.
- Deferred foreign keys were checked after each call, by `SQLITE_DBSTATUS_DEFERRED_FKS`. But SQLite's count goes below zero when a parent adopts an older orphan, and that status does not show it. The next call could then commit a child without a parent.

| Option | 3.5 calls a turn | 1.25 calls | |
|---|---|---|---|
| A savepoint for each call | | | It copies each page again. An earlier prototype gained nothing |
| A bare prototype, with no checks | 6.3% less | | |
| The same, committing once the header has changed | 7.8% less | 4.8% less | After that, SQLite's pages [cannot be lent](one-copy.md) |
| **As built, on top of series** | **7.5% less** | | Chosen. With keys that expire, 3.6% |

**What it costs.** A call that fails runs twice, up to its failure, and a long one for a tenth of its time limit more.

**Test.** `TestSharedTransactionsGiveWhatSeparateOnesGive` compares every response, bill and row with those of a database that gets its calls one by one. Others meet each limit, a lost head and a cancellation in the middle.
