# The console showed a refusal for an action that had taken effect

Status: fixed

**Found by.** The tester of clients.

**How it showed.** A node died as it answered a click on Suspend, Fork or Delete. Chromium sent the request again, and the page showed the repeat's `REFUSED` or `NOT_FOUND`.

**Cause.** As [for SQL](browsers-repeat-is-told-not-applied.md), a page cannot see its browser's repeat, and took every refusal for proof that nothing had changed.

**Fix.** With a 404, 409 or 503 the page says that a first attempt may have taken effect.

**Test.** `console.TestTheRefusalOfABrowsersRepeatDoesNotPassForTheActions`.

**Cost.** It says so of a plain refusal too, since it cannot tell.
