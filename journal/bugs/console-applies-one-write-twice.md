# The console acted twice, or on something else than it showed

Status: fixed

**Found by.** The testers of the console and of the connectors, in Chromium.

**How it showed.**

| What happened | Cause | Fix |
|---|---|---|
| One click applied a write twice (`console-applies-one-write-twice`) | The browser repeats a POST whose connection closes | A write commits in a second call, whose repeat is recognised |
| A double click on Run or Suspend acted twice | Nothing held it back, and buttons moved | The second click is dropped, and buttons keep their places |
| Cancel ended another tenant's transaction | Its row had moved under the pointer | Rows stay while the pointer is there, and a click counts only for the row that it was moved to |
| SQL ran on a later database of the name | It went by the name | It goes by a baton, which is checked against the page's id |
| Statements committed one by one (`console-commits-behind-a-lost-begin`, `console-forgets-a-transaction-on-a-visit-to-the-overview`) | A failed `BEGIN` left no trace, and navigation closed the stream | The first needs `ROLLBACK`, and the stream is kept |
| "Restored" of a restore that changed nothing (`console-says-restored-and-restores-nothing`) | `unchanged` was not read | It is shown, and the next request has `again` |
| "Suspend writes" loosened a full suspension | The page was old | It is refreshed, and the state is read again first |
| A lost answer read as a failure | | It is `OUTCOME_UNKNOWN`. Actions carry a deadline |
| Old, cut or misspelt figures | | Values are spelt as in the shell. Lists are refreshed or dated, and say what they lack. A verdict stands for 4 s of silence |
| A look at a schema was billed | It was an ordinary call | It is marked, and read-only |

**Test.** `TestAnActionHappensOnceAndToWhatWasShown`, `TestTheQueryBoxCommitsNoPartOfATransaction` and `TestWhatTheConsoleShowsIsTrue` in `test/console`. Queries, a transaction and six actions also ran once through HAProxy with TLS, in turn at three nodes.

**Cost.** A write from the query box takes two calls, and one that fails is undone whole, even with `OR FAIL`. An open database's page asks for its description every 2 s.
