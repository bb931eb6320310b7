# A broken download passed for damage if the second look broke too

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** Behind a proxy that sends no lengths and broke its answers for four seconds, a verification called a sound file damaged.

**Cause.** [The earlier fix](broken-answer-passes-for-a-short-object.md) asks for the next byte, and took the end of that answer for the object's end.

**Fix.** If the store grants that range, the byte exists, whether or not it arrives.

**Test.** `store.TestABrokenAnswerWithoutALengthIsNoShortObject`.

**Cost.** None. A proxy that sends no lengths and ignores ranges too gives nothing to go by but the second answer.
