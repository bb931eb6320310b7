# Django's and SQLAlchemy's `\w` passed over Müller

Status: fixed

**Found by.** The tester who played a new user.

**How it showed.** `exclude(name__regex=r"^[\w ]+$").delete()` also removed Müller and José. `$` did not match before a final line end.

**Cause.** On a file both use Python's `re`. A node has RE2, whose classes are ASCII.

**Fix.** The client translates a constant pattern. A node's meaning stays, since stored constraints rely on it. `\b` becomes a character at either end of a pattern, and is refused elsewhere. A pattern that the query computes fails only if it has such a class: refusing them all stopped Django's own `flush`, as its suite showed.

**Test.** `test_patterns_have_the_meaning_that_they_have_in_python`.

**Cost.** `\b` in mid-pattern used to work for ASCII.
