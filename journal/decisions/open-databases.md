# Keeping databases open

A node that is at work keeps the databases that it leads open until they take a twelfth of its memory, or have been unused for five minutes.
Once no client has called for three seconds it closes them all, so an idle node is as it was.
Opening costs about as much as one write does in the whole cluster, and was not made cheaper.

The runs are small and short, in memory, with 3 GiB a node, on a busy machine. See [rounds.md](rounds.md).

## The problem

A node kept 512 databases open, refused more than 4,096, and closed each after three seconds. With 6,000 firms active it leads 1,200, so most
postings opened their database first, and on an ordinary day all did.

## What opening costs

`BenchmarkOpening`: a posting costs its leader 103 µs on an open database, and 329 µs on one that is opened and later closed. Of the latter, a third is
the connection and its schema, an eighth is compiling statements, and a quarter is reading pages. An open database is booked at 113 KB, of which 41 are SQLite's and its keys'.
So 3 GiB keep about 2,250 open, and five such nodes 11,000.

**Not built: passing a connection on** to the next database with the same schema. It would save about half of the opening, and only once
memory has run out. One mistake in it would show a tenant another's pages.

## What is left is the garbage collector

At 15,000/s over 6,000 databases the slow rounds were nearly all during collections. Each took 120 to 375 ms, with half of the CPU, every 4 to 8 s.
About 460,000 objects were live, and no kind was over 8% of them: each active replica has a `RawNode`, its last messages, and a few entries. A leader kept
64 entries even if both followers had them. It now keeps eight then. In runs of 20 s that made no difference that we could see, since few groups had reached 64.

With 24,000 active databases, 5,000/s had a p99 of 397 ms, and the cluster acknowledged 7,500/s at most. A node had 1.2 GB. That run was still looking up names and
growing its heap, so it is a lower bound. 60,000 were not tried. The next gain is there: fewer objects for each active replica.

## The highest rate

`--shape wide --scale 0.05 --databases N`, at rising rates of 3 or 4 s each, not audited. The rate is the last before one that missed 150 ms, so one collection decides it.

| Active databases | 400 | 1,500 | 3,000 | 6,000 | 24,000 |
|---|---|---|---|---|---|
| Held, writes/s | 58,000, the most offered | 36,000 | 20,000 | 19,000; and under 15,000 | Under 5,000 |
| Most that was acknowledged with none refused | 57,300 | 35,600 | 29,300 | 26,600, the most offered | 4,900 |

```mermaid
xychart-beta
    title "Highest rate that held, thousands of writes a second (the better run)"
    x-axis "Active databases" [400, 1500, 3000, 6000]
    y-axis 0 --> 60
    bar [58, 36, 20, 19]
```

That is a third of the rate on 400, where we wanted half. With few calls for each database nothing coalesces, and the collections are longer.

| Over 6,000 databases | Before | Now |
|---|---|---|
| p50 at 15,000/s, ms | 62, 50 | 12, 7.8, 11 |
| p99 there | 248, 159 | 183, 117, 214 |
| p50 at 300/s | 31, 25 | 1.5, 1.3, 1.3 |
| CPU at 300/s, µs a write | 2,111, 2,168 | 2,166, 1,689, 1,678 |
| CPU at 1,000/s | 1,216, 1,004 | 1,084, 950, 1,055 |

We wanted to halve the CPU of an ordinary day. What keeping databases open saves, immediate rounds spend. At 300/s the profile has 18% in switching threads,
13% in sending frames, 8% in surveying the files that have changed, and 8% in listing replicas and their statistics.

## Details that the manual leaves out

These hold for 0.2.0.

### Memory

- An idle replica costs 3.4 KB, or a fifth of that beyond a node's first 16,384.
- A database that is open at its leader costs about 110 KB. Those stay open until they take a twelfth of the memory. Beyond that `flotilla_sql_evictions_total` grows, and calls cost more.
