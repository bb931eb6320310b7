# An import of many databases that is interrupted can omit `OUTCOME_UNKNOWN`

Status: fixed

**Found by.** A tester of the fix for commands that get two signals.

**How it showed.** `flotilla db import DIR` was resumed, and interrupted again. In three of six tries it exited 130 without `OUTCOME_UNKNOWN`, though 8 to 14
imports were unanswered, and most or all of them took effect. Only the summary on standard output told of them. Nothing was lost, and the command can be repeated.

**Cause.** The error was that of the first database in order of names. That one was only being compared with its file, which changes nothing.

**Fix.** When a copy stops with any database in doubt, its error says `OUTCOME_UNKNOWN`, and of how many.

**Test.** `TestAnInterruptedImportSaysThatOthersMayHaveArrived` in `cmd/flotilla`.

**Cost.** None.
