# A rescue that was held up gave up nodes that had returned

Status: fixed

**How it showed.** By reading, and then in a test. The node that ran a rescue was cut off for 12 s just after it had asked who
was there. The nodes that were named as lost started meanwhile, and were given up while they ran.

**Cause.** A rescue or removal asked once, and acted on the answers however long its later steps had taken.

**Fix.** Before it gives anything up, it asks again if the answers are over 6 s old, and is refused if they differ. A node that
returns in the seconds after the last asking is still given up, as the operator has asked.

**Test.** `simulation.TestARescueThatIsHeldUpSparesNodesThatHaveReturned`.

**Cost.** A slow rescue or removal takes up to 4 s more, and must be run again if any node has come or gone meanwhile.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
