# With one node dead, the last of the others to stop waits for it

Status: fixed, as far as any design can

**How it showed.** One node of three was dead. The other two were stopped one after the other, and started again. No database took a write until
`flotilla node confirm` was given for the one that had stopped last. 31ebb87 went on by itself. A node that restarts after it was out of touch with all others for
half a second waits in the same way. So does one of three that was stopped, as for maintenance, a second or two before another died.
A pause is as good as a death: one of three was killed, and restarted a second later just as another was paused. The two that were up took no write in 40 s,
until the third woke. With the pause 3 s later they went on.

**Cause.** It is the price of [not believing an old disk](loss1-old-disk-votes-without-a-witness.md). No running node saw the end of that node's log.

**What was tried first.** Nothing was built, since no rule can mend it. Take a second history: A stops, B runs alone, and B's volume is copied. Then C returns,
B and C take writes, and C dies. B starts on the copy, beside A. Both have the same bytes and messages as in the first history, and to serve would lose
those writes. A note that B stopped cleanly does not help, since that is when most copies are made.

**Fix.** With [keepers](../decisions/keepers.md) the second history cannot happen unseen: B takes writes with C only after A has recorded that C is B's keeper again. So a node that
has dropped a dead one starts without it, however the rest were stopped. Among three, a restart within 10 s of another's failure still waits. That is a limit of the fault model.

**Test.** `sim.TestNodesThatStoppedInTurnStartWithoutADeadOne`, `sim.TestNodeThatRestartsAsAnotherPausesJoinsTheThird`.

**Found by.** A tester of the core. The outside check of the promises found the pause.
