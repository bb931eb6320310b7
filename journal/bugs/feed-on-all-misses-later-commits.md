# `feed on --all` succeeded, and later commits were not recorded

Status: fixed

**Found by.** The checker of clients' records. The open transaction was found while mending that.

**How it showed.** With one link cut, a leader took 31 of 235 later writes under the old setting. A transaction that had begun before the command also committed after it, unrecorded.

**Cause.** The command left out the nodes that it took for down, and a connection looks at the setting only between transactions.

**Fix.** A node that is out of reach is told through its mates. One that none of them hears has no majority, and may be left; anything else is `OUTCOME_UNKNOWN`. Each node then takes the write lock of its busy databases once.

**Test.** `feed.TestACutLinkHidesNeitherASettingNorAChange`, `feed.TestOnForAllWaitsForOpenTransactions`.

**Cost.** The command fails while two nodes of a cell are down, and ends a transaction that sits idle, as any writer does.
