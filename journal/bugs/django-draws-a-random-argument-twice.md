# Django's `Random()` inside `LPad` or a date function stored wrong values

Status: fixed

**Found by.** The tester who worked from other projects' bug reports.

**How it showed.** Of 1,000 codes padded to six digits, 170 had another length. Dates drawn from 30 days all fell on one.

**Cause.** The client replaces Django's functions with plain SQL that repeats an argument, or names it in a subquery, which SQLite runs once.

**Fix.** `RPad`, and `LPad` with one character, use their text once. Any other function refuses a random argument that it would repeat.

**Test.** `test_a_random_argument_is_drawn_once_for_each_row_or_refused`.
