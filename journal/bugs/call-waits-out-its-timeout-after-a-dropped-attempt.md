# A call of the Go client could wait out its minute with no attempt under way

Status: fixed

**Found by.** `test/healing`, in a burst of the mix.

**How it showed.** A report failed after 60 s with a refusal from the burst as its last answer, although the cluster had been well for 40 s.

**Cause.** A call drops an attempt that still waits for a connection when it starts another. If the new one was refused before the dropped one had ended, neither end set a pause: the first because
another attempt still ran, the second because it had been interrupted. Only the doubled wait for a further attempt was left, which for a read is 70 s.

**Fix.** Whichever attempt ends last sets the pause. TypeScript and Python drop no attempts.

**Test.** `flotilla.TestACallGoesOnIfTheAttemptThatItDroppedEndsLast`.

**Cost.** None.
