# Clients that open connections all at once

A busy node gives TLS handshakes only what calls leave of its CPU, and a fifth at least for the first few hundred. It serves the newest and the oldest
waiting connection by turns, and spends nothing on a client that has hung up.

## The problem

A secure cluster that was started at 15,000 writes/s acknowledged 2,000 to 4,700 a second for 6 to 16 s. In one such start the clients
opened 65,000 connections in 7 s, and handshakes took 63% of the nodes' CPU. On reference nodes with empty caches it did not recover in 25 s.
Any failure does the same, since it makes answers late.

It is a loop with three parts.

1. An HTTP/1.1 client that finds no idle connection opens one. So while answers are late, every call asks for a handshake: 3,300 a second at each node.
2. A handshake costs more than a write. A node that does them all has no CPU for the calls that would free a connection.
3. Handshakes waited in one queue, in order. Once that was longer than the clients' patience, the node signed for clients that had left, and they dialled again.
   The second half of a handshake queued behind all first halves, although its client had already sent a call.

The third part is why an earlier attempt, a rest between handshakes, made things worse: it only lengthened the queue.

## What was chosen

| Rule | Why |
|---|---|
| New handshakes wait for their share of the CPU, which falls as the [pace](rounds.md) finds it short | Some 200 connections carry a node's load. With those it works the clients' queues off, and they stop asking |
| The least share falls after 400 handshakes in some ten seconds | Clients keep the dials that they no longer need. At a fifth, those kept a node near its limit beyond it for seconds |
| They wait before they begin, and one that has begun never waits for the share | It then holds a descriptor and no more, and a call that was sent is read at once |
| The share is counted in the thread's own time | An RSA key costs several times what an ECDSA key does, and the clock would also count time that others had the CPU |
| A connection whose client has closed is dropped unread | That takes one system call |
| Newest and oldest go by turns | In order, a health check with a short timeout always fails. Newest first, a flood could starve a client for good |
| The first 256 after a start do not wait | Without them the node has no calls to spare the CPU for: see [a rolling restart](catching-up.md#what-stands-in-the-way) |

Not done: dropping the post-quantum key exchange, which is half of a handshake's time, since that is the client's choice of protection.
Resumption was already on. In TLS 1.3 it spares only the signature.

## The generator

It was worse than real clients in two ways. It gave a handshake up after a second, and then sent every call that waited at that node to another, and
dropped it after four such moves. Go's and Node.js's clients wait ten seconds, and so it now does. It was also kinder than they are: it opened its pools before
the phases `begin` and `cold`. It now opens one connection to each node.

The other showed when a step from 1,000 to 15,000/s still had only 7,000 to 11,000 a second acknowledged, in three runs of three. In a smaller
copy of that the nodes were partly idle: the generator made thousands of key shares at once, and its calls left half a second late. Real clients have a machine each.
It now makes them on a quarter of its CPUs. It still dials for every call that finds no idle connection.

## Results

`flotilla bench month-end --secure --scale 0.1 --databases 600 --phases cold`, in memory at 15,000/s, on ten CPUs of a machine that others kept busy.
The rules were not timed one by one.

| | p99 holds in every second from | Calls dropped or refused |
|---|---|---|
| Before, with pools opened beforehand | 6 s | 18,636 |
| The server's rules with a fixed least share, and no pools | 3, 3, 3 and 4 s | 20,664; 15,207; 17,071; 23,211 |
| And the generator waits ten seconds | 2 and 2 s | 1,296; 0 |
| And the least share falls | Not read; p99 of the first 4 s was 635 ms | 0 |
| And the generator's key shares take turns | Not read; 487 and 354 ms | 0; 0 |

All of it together, on a quiet 32-core machine with three clusters side by side and 400 databases: four secure starts at 15,000/s held from 4, 4, 3 and 3 s on.
In the first, some calls were dropped or refused. The first two had the host keep their CPUs waiting. Two more starts have no figures, since their run passed its time limit.
After a node was paused, p99 held from 1 s on, twice.

## What TLS still costs

There too, 10 s at each rate, three pairs side by side, all audited:

| | p99 at 30,000/s, ms | At 35,000/s | µs a write at 30,000/s | Most acknowledged a second |
|---|---|---|---|---|
| Insecure | 204, 103, 88 | 256, 186, 129 | 154, 149, 147 | 42,200; 42,700; 44,200 |
| Secure | 590, 188, 151 | missed, 234, 209 | 162, 157, 153 | 38,800; 37,700; 38,700 |

So a write costs 5% more, and the most that gets through is 8 to 12% less. But the secure cluster held none of these rates, and so its highest is not shown to be within a tenth.
Each step in the rate makes the pools grow, and we think that the handshakes which follow are the rest of the gap. A run that is long enough to outlast them was not made.

## Details that the manual leaves out

These hold for 0.2.0.

### Limits on connections

- Connections that have shown no good token. 256 MiB together: about 10,000, or 1,500 with TLS or outside the pipeline. Newcomers wait, and the oldest is closed once it has had 5 s, or 1 s in a flood.
- TLS handshakes on a node that is short of CPU. A fifth of it, and less after 400 for each CPU in some 10 s. They wait; the newest and the oldest go by turns.
- Unfinished handshakes on the peer port. 256, for 2 s each. The oldest is closed.
- Nesting of a WebSocket message. 96 levels. The socket closes with 1002.

### Connections to a node

- Connections to a node. Half its limit of open files, 4,096 for each GiB of its memory, or 32,768, whichever is least. They wait to be accepted. Idle HTTP connections, and those without a good token, are closed. So are those of a database that has over a sixteenth, after their next answer or a second's wait for their client.

## Whether the pace slows a step up

One build seemed to acknowledge [a fifth to two fifths less](../measurements/where-the-time-goes.md#what-stands-in-the-way-now) than an earlier one for 5 s after a step up, and the pace of handshakes was suspected. **It is not to blame, and stays.**

Three builds ran side by side on a quiet 32-core machine (AMD EPYC), on ten CPUs each, and changed places in each of six rounds: the server as it is, one that charges handshakes nothing, and one with [the earlier share](overload.md#the-share-of-a-swamped-node) for a swamped node.
All were secure and in memory, and passed their audits. † marks the rounds in which the host kept the machine's CPUs waiting for over a minute in all.

    flotilla bench month-end --secure --dir /dev/shm --scale 0.15 --databases 600 --phases steady@15000/8s,steady@46000/10s
    flotilla bench month-end --secure --dir /dev/shm --scale 0.15 --databases 300 --busy 240 --nodes 3 --rate 9000 --phases steady@9000/5s,steady@46000/10s

| Thousands acknowledged a second | The first 5 s, by round | Mean | The next 5 s | Mean |
|---|---|---|---|---|
| Five nodes, as they are | 30.4†, 31.6†, 37.7, 40.0, 39.2, 43.2 | 37.0 | 30.1†, 29.9†, 39.6, 39.1, 39.9, 43.9 | 37.1 |
| Unpaced | 31.9†, 30.2†, 43.8, 38.6, 40.7, 39.8 | 37.5 | 28.2†, 30.5†, 39.3, 42.1, 42.5, 40.8 | 37.2 |
| The earlier share | 28.6†, 32.1†, 42.7, 40.6, 41.2, 43.8 | 38.2 | 30.7†, 31.5†, 39.9, 44.6, 40.3, 42.3 | 38.2 |
| Three nodes, as they are | 18.2†, 27.6†, 25.0, 32.6, 30.8, 31.5 | 27.6 | 12.9†, 21.9†, 16.6, 25.0, 28.3, 31.9 | 22.8 |
| Unpaced | 11.4†, 26.1†, 24.7, 29.1, 27.5, 26.4 | 24.2 | 18.7†, 33.3†, 16.7, 30.5, 27.7, 30.6 | 26.3 |
| The earlier share | 16.8†, 31.6†, 25.9, 31.8, 28.3, 32.5 | 27.8 | 19.2†, 33.5†, 20.2, 32.2, 29.5, 32.9 | 27.9 |

Five nodes differ by 3% between builds, and by two fifths between rounds, which is as much as the gap that raised the doubt. So we put that down to the machine. The earlier build itself was not run again.

Three nodes are offered far more than they can do. There the pace gains 14% in the first 5 s, and is ahead in every round, but gives that back in the next five, probably because it only puts the handshakes off.
The earlier share's lead in those seconds [did not last](overload.md#the-share-of-a-swamped-node) in longer runs.
