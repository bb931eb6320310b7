# Nodes that had all moved never met, if the network came up late

Status: fixed

**How it showed.** All nodes restarted with new addresses and correct flags. If the network came up 3 s later, or a node started before its seeds,
they stayed apart until another restart.

**Cause.** A node greeted the addresses on its command line once. After that it used only its record's, which were the old ones.

**Fix.** While a mate is down, a node greets every 2 s those addresses on its command line that the topology has for no live node.

**Test.** `elastic.TestNodesThatAllMovedMeetThoughTheirFirstGreetingsAreLost`.

**Cost.** Those greetings. None while all mates are up.

**Found by.** The search for bugs in 31ebb87.
