# In an overload of writes, reports get almost no CPU, and some refusals take seconds

Status: open

**Found by.** [The mix of loads](../measurements/overloads-that-end.md#what-stands-in-the-way), which has the figures.

**Cause.** A long read runs at the lowest priority, so that it cannot hold up a posting. While writes fill the CPU, all of them together get 2% of it, and one that was accepted ends only after the overload.
Among the writes, turns go round by database and not by cost. So databases whose every call costs an opening of 40 ms take several times their share, and make the line long for all.

**Left to try.** Have the rounds leave a share of their time to accepted reads that are late, since a process without privileges cannot raise a thread's priority again.
Charge each turn's time to its database, and let the line go by that. Both change what the main job's p99 rests on, and neither has been built.

**Test.** `healing.TestTheClusterHeals/mix/burst`.
