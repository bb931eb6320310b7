# A removal or rescue during an ordinary restart could revoke all tokens

Status: fixed

**Found by.** A tester of the fix for [rescues that end a wait](rescue-that-ends-a-wait-undoes-revocations.md).

**How it showed.** One node was dead. Another was restarted on its own disk, and within 1.5 s the dead one was named with `--lost`, to `node remove` or
`db rescue --all`. In three of eight tries the tokens of all databases were revoked, though the restarted node needed no help and never logged a wait.

**Cause.** A node counted as waiting once 1.5 s had passed, but is admitted only at its next tick. A rescue asks a starting node again and again until that
time is over, and so often asked between the two.

**Fix.** A node waits only once it has been considered for admission after that time, and not admitted (`peers/admission.go`).

**Test.** `peers.TestANodeThatItsNextTickAdmitsIsNotWaiting`.

**Cost.** A wait shows one tick later. A node that really waits when it is asked still costs all tokens, even if its wait would soon have ended by itself.
