# A split of a shard that took over a minute began again for ever

Status: fixed

**How it showed.** By reading, and then in a simulation with slow writes. The names that were changing cells could not be looked up meanwhile.

**Cause.** One limit of 60 s covered the whole copy, and each try began with the first row.

**Fix.** The limit is on each step. Going on from the heir's last row was rejected: after a rescue of the parent, it could skip rows.

**Test.** `simulation.TestASplitThatTakesMinutesEnds`.

**Cost.** None known.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
