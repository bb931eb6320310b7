# Who succeeds a busy leader, and how soon

**The problem.** After a kill, the last busy database wrote again after about 400 ms, and after a pause over a second. A throwaway build logged each step of each busy group
(five nodes on a shared machine, data in memory, scale 0.1, 15,000/s). Milliseconds after a kill was noticed:

| | Campaigned | Asked for votes | Won | Had its proposer | First commit |
|---|---|---|---|---|---|
| Median group | 2 | 17 | 71 | 103 | 178 |
| Last | 11 | 25 | 84 | 143 | 260 |

No vote was split. An election is four syncs and about twelve hops, since both the request and the vote wait for keepers, and that stays. The guess had been that elections were slow. It was three other things.

1. **The survivors' shares were uneven.** In a pause one won 37 of 84 groups and finished after 570 ms, and another won 13 and finished after 206. The order of campaigns came from a hash.
   Now each node shares out its own busy groups every 2 s, the largest first, each to the follower that would have the fewest calls. It names that heir in a field of every append that Raft leaves empty, so no
   format changed. A follower that missed the last append has the shorter log, and would lose anyway. In the next traced kill the shares were 18, 19, 22 and 27.
   Ranking by the load that peers report was rejected: two followers would read different figures, and all groups would choose the same node.
2. **Silence took 600 ms,** and the calls that gather meanwhile must be worked off too. A busy node sends in every round, so TCP mends a loss without its timeout, and 400 ms still allow for one. Less would not.
   The price is that a node which stands still for 400 to 600 ms now loses its busy databases.
3. **The router let waiting calls go one at a time,** 80 ms apart, until one had been answered. Now all go when the leader counts as down, and share the first turn.

Together with [the loop's changes](what-changed.md), from `d97d873`, on a 32-core machine, alternately. They were not timed one by one. The host kept the CPUs waiting during the first run before, and
the runs with a kill were ended before their audit.

| ms | Before | After |
|---|---|---|
| Kill: the last busy database writes | 378, 383, 450 | 302, 343, 209 |
| p99 of the worst 10 s | 270, 216, 212 | 137, 160, 75 |
| Pause: the last busy database writes | 2,210, 1,020, 930 | 849, 752, 732 |
| p99 holds in every second | never, from 2 s, never | from 1 s, each time |

The shorter silence caused no election when 105,000 writes/s were offered for 110 s, and 58,000 acknowledged (`2385ff1`, shared machine, one run, audited).
On that build, once each: the busy databases of a node that was cut off wrote again after 775 ms, and with one link cut p99 held from 1 s on.
