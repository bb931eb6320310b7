# The front door

## The problem

At 40,000 postings/s, five one-CPU nodes have 125 µs for each. `net/http` alone took 50 of them:
for every request it wakes a goroutine, starts a second to watch the connection, builds a header
map and a context, and moves deadlines.

## What was tried

One harness ran each contender over the same `gate` and a router that answers in rounds of 5 ms and
does nothing else. The server had one CPU (`GOMAXPROCS=2`) and the load another: Poisson arrivals,
1,000 keep-alive connections used in turn, bodies of 1,500 bytes under the headers that Node.js
sends, replies of 900 bytes, 6 s a run. The figures are the whole process's CPU time, kernel
included, in µs per request, for three alternating runs on a machine that was otherwise busy.

| Front door | 3,000/s | 9,000/s | 9,000/s with TLS | p50 at 9,000/s |
|---|---|---|---|---|
| `net/http` | 75, 79, 101 | 50, 50, 54 | 56, 56, 56 | 8.1 ms |
| `fasthttp` | 51, 51, 53 | 35, 36, 38 | 40, 40, 43 | 7.9 ms |
| epoll loop, woken by each packet | 35, 35, 44 | 24, 24, 27 | | 7.9 ms |
| **epoll loop, resting 1 ms between turns** | 21, 23, 25 | **13, 14, 16** | 18, 19, 20 | 9.0 ms |
| the same, 2 ms | 22, 22, 22 | 14, 15, 16 | | 10.3 ms |
| the same, 4 ms | 17, 18, 20 | 12, 14, 15 | | 12.7 ms |

The harness and the `fasthttp` contender are `internal/api/door/compare` in commit 1b7d457.

## What was chosen

The loop with a rest of 1 ms, in `internal/api/door`. It saves about 36 µs a request over
`net/http` and 22 over `fasthttp`. Longer rests add latency and save next to nothing at the rate
that matters. It rests only with 16 calls in flight, so a lone client does not wait for it.

A third of the gain is not parsing at all, but not being woken. That needs the sockets out of the
Go runtime's own poller, which no server built on `net.Conn` can have.

- **It is not an HTTP server.** It takes one shape of request and passes any other connection to
  `net/http` with the bytes unread. So it needs no opinion on chunks, folding or `Expect`, and a
  differential fuzz test can cover all that it does accept.
- **The way to `net/http` is one-way.** Taking a connection back would mean knowing what `net/http`
  has buffered, which is where smuggling bugs live. Instead a connection that makes 200 small calls
  there is asked to close, and its successor starts at the door.
- **TLS stays in the loop.** A goroutine does the handshake. After it, `crypto/tls` works over a
  socket that never blocks, because it treats "no data yet" like a deadline and keeps its half-read
  record.

## Handshakes take turns

While a node was cut off in a run with TLS, the load generator opened thousands of connections and
both CPUs of the test went to handshakes. A real failure sends a node's clients to the others in the
same way. With a goroutine for each handshake, the engine queues behind all of them, for longer than
its peers wait before they take it for dead. So only one handshake computes at a time on a small
node. For 1,500 at once (RSA-2048) at a one-CPU node, beside one client that writes, three runs:

| | Slowest write | Then all were answered after |
|---|---|---|
| All runnable at once | 1,218, 984, 839 ms | 2.7 s |
| In turns | 39, 24, 28 ms | 2.9 s |

## Since then

[The rounds serve the port](polled-loop.md) on a small node, and a large one has several loops. Taking turns was
[not enough for handshakes](connection-storms.md).
