# An undelete forgot a later suspension, spent keys and the last restore

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Three cases:

- To a time before an earlier undelete, it came back without its suspension and limit.
- To any earlier time, a keyed call that it had taken back ran again.
- After it, `--undo` found no restore, and with `--all` exited with 0.

**Cause.** It took everything from the life and the state that it went back to. And a receipt counted only through rescues.

**Fix.** Settings and keys come from the last life that continues that one, and a receipt counts through undeletes too. One to an earlier state drops its receipt: at first it did not, and `--undo` then undid a restore of long ago.

**Test.** `TestAnUndeleteToAnEarlierLifeHasTheLastSettings`, `TestKeysStaySpentAfterAnUndeleteToAnEarlierState` and `TestARestoreCanBeUndoneAfterAnUndelete` in `test/backup`.

**Cost.** An undelete with `--at` also fetches the last state, into a second temporary file.
