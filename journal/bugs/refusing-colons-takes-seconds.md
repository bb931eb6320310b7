# Refusing a call that was full of colons took five seconds of CPU

Status: fixed

**Found by.** A tester of [the fix for a busy node's refusals](busy-node-refuses-without-the-baton.md), which caused it.

**How it showed.** A tenant filled its own share of the budget for bodies, and sent a baton of 16 KB followed by 30 MB of colons. The node spent 5.1 s of CPU on it,
until the time for reading was up, against 0.3 s for other bytes.

**Cause.** Each colon copied the last text as a key.

**Fix.** Only the first does.

**Test.** `hrana.TestAnOutlineKeepsTheBatonAndWhatMayEndATransaction`.

**Cost.** None.
