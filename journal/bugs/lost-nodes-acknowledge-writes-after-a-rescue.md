# Nodes that were named as lost went on acknowledging writes

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** One of three was cut off, and a rescue there named the other two as lost. It exited 0, and only then warned "Could not fence". Both sides took writes, and the majority's were later set aside.

**Cause.** The fence was judged after the nodes had been given up, though all that it depends on is known before.

**Fix.** A rescue or removal first asks each node what its refusal would be worth, which changes nothing, and judges that by the same rule. If a lost node would not be fenced, it is refused until the
operator says with `--lost-are-off` that those machines do not run. The warning stays, for a node that fails between the two.

**Test.** `simulation.TestARescueThatCannotFenceChangesNothing`, which also rescues two of five without the flag.

**Cost.** One more call to each node. Two of three, two of four and three of five need the flag.
