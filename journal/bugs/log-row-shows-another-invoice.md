# `db log` showed another row's changes, or none without saying why

Status: fixed

**Found by.** The tester of the feed. The other case was `log-hides-that-it-is-trimmed`.

**How it showed.** With `id BIGINT PRIMARY KEY`, `--row 7` listed invoice 8. `--since 2h` printed nothing when the feed reached back a second.

**Cause.** It compared the rowid, and dropped `trimmed`.

**Fix.** From cluster version 5 a change names its declared key, which `--row` matches and the log prints. For an earlier commit `--row` is refused, and `--rowid` offered. The log says where its history begins, if that is within the time asked for.

**Test.** `TestTheLogFindsARowByItsPrimaryKey` and `TestTheLogSaysWhereItsHistoryBegins`, in cmd/flotilla.
