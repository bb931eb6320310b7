# Cells that mend their own zones

**The problem.** A newcomer went to any cell with room, a cell that had shrunk borrowed any node, and nothing was ever exchanged. Thirty real nodes that joined zone by zone
made a cell of `abbbbbb`, and zone b's loss stopped 333 of 1,500 databases. In a model with 999 nodes, 99% of the cells lacked a zone if nodes joined zone by zone, 3% could be
stopped by a zone if they joined at random, and 5% after a tenth had been removed.

**What a cell needs.** The guide said "three zones, and three nodes outside any one". That is the same as *five nodes with at most two in any zone*, which is easier to
reason with. Call such a cell sound. Nodes with n(z) in each zone z are enough for k sound cells exactly if the sum of min(n(z), 2k) is at least 5k.

**The rule.** While fewer cells are sound than the nodes are enough for, the best of the others exchanges a node for one of a zone that it lacks. If fewer cells of up to nine
could all be sound, the worst is dissolved first. Joins, loans and splits prefer the choice that needs no exchange afterwards.

**Why three cells are always enough.** Call a node spare if its cell is not sound, or is so without it. If the count allows one more sound cell, then some zone y has a spare node outside
the needy cell's useful ones, while some cell B uses fewer than two of y. If B is the needy cell, it takes that node. Otherwise B uses five nodes and the needy cell fewer, so B uses more of some zone z than
that one has. B gives its z, and takes the y. The needy cell has a third node of some zone, which fills the gap that y left. Sizes stay the same, so no names change cells.

| Option | |
|---|---|
| Only choose better at each join | Cannot help once the third zone arrives last, or after removals |
| Deal all nodes out anew | Moves nearly all data |
| Exchange whenever that improves a cell | With two zones it moves data and makes nothing safe. An exchange is now made only if it leads to a sound cell |
| Exchange inside each join and removal | The topology does not know who is down, so during a zone's outage a cell could trade a live node for a dead one. A cluster from an earlier release would also stay as it was |
| Exchange at the root's leader, between cells whose nodes all answer | Built |

**Cost.** An exchange copies what two or three nodes hold. With 999 nodes that join zone by zone, the worst order, nodes change cells 463 times in all.
Eighteen real nodes with 200 databases joined zone by zone, were healthy 11 s after the last join, and then took a write to each database without zone b.

**Checked by** `topology.TestEveryCellOutlastsAZoneWheneverAnyDivisionWould`, which compares random joins and removals with a search of every division, and
`simulation.TestNoZonesLossStopsADatabaseInAnyOrderOfJoinsAndRemovals`, which then starts the cluster without each zone. The first caught our first version, which always gave
away the newest surplus node: `aaaabbb` beside `aaaabcc` must give a b.
