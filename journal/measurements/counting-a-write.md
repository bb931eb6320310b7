# Counting what a write does

**The aim was a write for 0.8 of the CPU at saturation, by a design that does less. It is missed:** [what was kept](../decisions/dropped-prefetches.md) saves about 5 µs of 130, or 6 of 167 at a lower rate.
The count shows why. Crossings, statements and system calls are near their least already, and what is left is waiting for memory, in hundreds of places.

## The count

At 26ee1cc3, with counters in `database`'s benchmark: 40 databases, half of the postings keyed, 21,000 postings a column.

| For each posting | 1.6 calls a turn | 3.6 | 5.3 |
|---|---|---|---|
| Calls into C | 2.0 | 1.9 | 2.3 † |
| Calls back into Go, for pages and commits | 10.7 | 8.8 | 8.4 |
| Statements: the caller's five, and ours (`BEGIN`, `COMMIT` and the key) | 6.8 | 6.2 | 6.0 |
| Commits | 0.65 | 0.32 | 0.25 |
| Pages newly lent | 2.9 | 2.9 | 3.0 |
| Pages copied | 6.9 | 5.4 | 5.0 |
| Pages hashed and compared | 6.9 | 5.3 | 4.8 |
| Pages searched for moved bytes | 0.6 | 0.6 | 0.6 |
| Readings of `database`'s clock | 9.6 | 8.2 | 7.8 |

† Presumably the summaries of keys fell into this stretch.

No page is copied or hashed more than once a commit. Three of the five are the random leaves of two indexes, which no length of turn shares.

## The profile

Five secure nodes in memory, 400 busy databases at a tenth of the size, 40,000/s for 20 s. The run was audited, and the host took 1.8%. A write cost 123 µs.

| | µs | What could go |
|---|---|---|
| The kernel, for clients' sockets: one `recv` and one `send` a call | 19 | 5 are loopback's receiving end. Entering and leaving the kernel is about 2 |
| SQLite and our C | 20 | 5 were waits for pages. Its floor is 13 |
| Lending; sealing | 6.6; 6.2 | The crossings are under 1 |
| The rest of the turn | 17 | A plan for each shape of call might save 2, and would be a second executor |
| The port, TLS, tokens and routing | 22 | Keeping bodies as templates from end to end might save 4 |
| Links; engine and log; checkpoints | 8; 8; 4 | |
| Fresh memory | 6 | All, once a node has stopped growing. It was 0.4 in the fourth minute of a run at full size |

Allocating takes 2.6 µs of that, and reading clocks 1.4. Only three lines of our Go had over 1 µs beside the hash: the copy of a page, and TLS's read and write.
One miss of the last cache takes 320 ns on this machine in huge pages, and 480 in small ones.

## Options for the whole program

| Tried | Method | Outcome |
|---|---|---|
| Go with a profile of the same load and the same source | Two clusters at the same time on the same CPUs, at a fixed pace, once. Both refused calls for a part of it | 146 µs against 144. In the last 12 s, 135 against 134. A first build takes four minutes of CPU more |
| SQLite without symbol interposition, a procedure linkage table, shared caches and statistics; the same with `-O3` | Four builds at once on one crowded CPU | 83.1 and 83.0, against 82.9 and 83.3 |
| Collapsing all of a node's memory into huge pages | Two nodes of five, before and after | Nothing shows. Go's heap and malloc's were in huge pages already |

So none is in the build.

**Not built.** One connection for all databases of one schema would keep the compiled statements in the cache. We estimate 3 µs at saturation and 10 at 15,000/s, and it would put two tenants behind one pager.
A hash that can be brought up to date without reading the page would be a new format, and the copy for the delta must read the page anyway.
