# What a posting costs the leader

`go test ./internal/database -run - -bench Posting` runs postings from JSON to delta and JSON, on 80
databases of 20 MB, half of them keyed. Figures are CPU µs on one pinned core. The machine was busy:
the same binary ranged from 55 to 100 within the hour, so only runs made at the same moment, on
neighbouring cores, are compared. Most were made with SQLite 3.40.

At first it was 62 to 66: SQLite 24, reading the head 11, writing it 9, decoding 9.4
(see `decoding-calls.md`), sealing 7. With what was kept it was 53 to 58 in rounds of 40 calls, and
46 to 51 in rounds of 400. A last run, with the whole machine loaded, gave 69 to 81 and 51 to 59.

| Tried | Rounds of 40 | Against | |
|---|---|---|---|
| Small allocations recycled per thread, and a coarse clock | 60.4–60.6 | 61.9–64.3 | Kept. No gain in rounds of 400 |
| SQLite's cache at 128 KB, not 256 | 52.8–54.0 | 55.8–56.0 | Kept |
| At 64 KB | 65.0–71.7 | 60.8–63.5 | Not simultaneous |
| At 1 MB | 65.8–68.9 | 60.8–63.5 | Not simultaneous |
| No cache between turns, so that its memory is always warm | 58.1–60.5 | 56.0–57.7 | No |
| The head's cache at 64 blocks, not 256 | 55.0–61.8 | 55.3–59.5 | No difference |
| Huge pages for both caches | 52.2–55.6 | 56.0–57.7 | No: it needs arenas that are hard to give back when idle |
| Linking the system's SQLite statically | 94–100 | 94–107 | Lost in the noise |

**The wrong guess** was that cgo and the allocator mattered. Crossings cost about 2 µs in all, and
malloc about 2. The profile is flat, and its top is waiting for memory: in the head's functions most
samples fall on the first touch of a block or on the fence after a copy. A posting dirties nine
pages, each of which lives twice, in SQLite's cache and in the head, and both copies are cold by the
database's next turn. That is why a larger cache is slower.

**Not tried.** SQLite's journal already holds each page's old image, warm. A head that took its
diffs from there, and kept patches rather than images, would touch half as much memory. The functions
that it would remove add up to about 16 µs, and it would add reads from the file. It is the one large
gain left in sight, and a rewrite of the head.

[cold-memory.md](../decisions/cold-memory.md) goes on from here, and reverses the choice about the cache between turns.
