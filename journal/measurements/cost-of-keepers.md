# What keepers and the other fixes cost at month end

d1d15c9 against ca43be3, alternately, three runs each, on one machine of 32 cores (AMD EPYC) with nothing else on it. ca43be3 has [keepers](../decisions/keepers.md),
[keys for a day](../decisions/spent-keys.md), [erasure](../decisions/erasure.md), [SQLite 3.54.1](../decisions/sqlite-version.md) and [the clients' rules](../decisions/client-transactions.md), with backup off.
Each of those entries has its own change's cost; this is their sum. The nodes were reference nodes, the firms half size, and the rate 15,000 writes/s:

    flotilla bench month-end --reference --scale 0.5 --warm-up 15s --phases steady/40s,kill/15s,pause/15s

| | d1d15c9 | ca43be3 |
|---|---|---|
| Steady: p50, ms | 19.8, 15.1, 16.0 | 21.8, 20.4, 21.0 |
| p99 | 81, 47, 49 | 65, 58, 63 |
| CPU for a write, µs | 278, 273, 273 | 277, 275, 276 |
| A node killed for 15 s: p50 of the phase, ms | 22.5, 20.5, 21.9 | 28.7, 31.5, 28.9 |
| p99 of its worst 10 s | 126, 244, 151 | 144, 161, 184 |
| Its busy databases write again after | 302, 862, 768 | 513, 583, 590 |
| A node paused for 15 s: p50 of the phase, ms | 24.2, 18.7, 19.1 | 28.7, 32.0, 31.6 |
| p99 of its worst 10 s | 481, 408, 444 | 473, 549, 729 |
| Its busy databases write again after | 1,478, 1,176, 1,200 | 1,171, 1,394, 1,546 |

Every audit passed, and no steady phase refused a write.

**The median is 5 ms higher while nothing fails, and 7 to 13 ms higher in a phase with a node away** (medians of the three). That fits the rule: with all three voters up, a commit
now waits for the slower follower, and without one it waits for two keepers' syncs after the follower's. The phases include time with all nodes up, so the cost while one is away is higher than they show.
A pause's worst ten seconds look worse too. Neither build holds 150 ms through every fault.

What this does not show:

- **CPU at saturation.** A node spends spare CPU on answering sooner, so equal figures at 15,000/s rule out only a large cost.
- **Keys that expire.** No run lasted the ten minutes after which a key's fingerprint moves to disk, which [costs 10 to 30 µs for each keyed write](../decisions/spent-keys.md).
- **Full size,** and any commit after ca43be3.
