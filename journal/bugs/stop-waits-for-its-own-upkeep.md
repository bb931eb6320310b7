# A stop with no client waited for its own background calls

Status: fixed

**How it showed.** Three nodes of five were down. A fourth was restarted, and got SIGTERM. Four of seven such stops were still draining the
router after 8 s, though no client had called. Only the limit of 15 s was sure to end that.

**Cause.** The drain waited until no call at all was in flight. Without a majority each of the node's own calls to the directory takes 3 s, and
the next has begun by then.

**Fix.** It does not wait for those of Flotilla's own calls that begin after it.

**Test.** `route.TestDrainDoesNotWaitForUpkeepThatNeverEnds`.

**Cost.** None known.

**Found by.** A tester of the fix for [a stop just after a start](stop-before-admission-exits-0.md).
