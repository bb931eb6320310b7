# The end of a listed history was refused while a leader took over

Status: fixed

**How it showed.** Once, while a cluster was upgraded and its databases moved between cells, a fork at the end of a listed history got `NOT_RESTORABLE`.

**Cause.** For a time after the last saved change, a fork needs the leader's word that nothing is still on its way. It asked once, for three seconds, and took any other answer for a gap.
A leader cannot give that word until it has found its database's chain, which takes longer after a start or a move from another cell. The run that showed it was not kept, so this is the cause that a test could reproduce.

**Fix.** The leader also names its confirmed present, and if the archive has that, no word is needed. Otherwise the fork finds the leader again and repeats the question for ten seconds, unless the store is failing.

**Test.** `backup.TestTheEndOfAListedHistoryIsForkedWhileALeaderTakesOver`.

**Cost.** A database without a majority takes ten seconds longer to refuse such a time.

A revocation just after a start met the same in one run, and got `OUTCOME_UNKNOWN` at once. The question now waits for the saver's first reading of the key (`saver.TestASaverThatIsStartingIsWaitedFor`).
