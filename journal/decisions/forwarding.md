# Forwarding calls, and knowing when one is lost

## The problem

Four calls in five arrive at a node that does not lead their database. A write that was sent to a
node which then dies has an unknown outcome, and nothing can mend that afterwards. Yet a statement
may rightly run for 30 s, so no timeout can tell a slow call from a lost one.

## Decisions

These were reasoned, not measured; `internal/route` has a test for each in simulated time.

- **Ask, rather than time out.** After 250 ms without a reply, the caller sends the node one inquiry
  that lists its slow calls. The node reports those that it does not have. Messages are ordered, so
  such a call or its reply was lost. This also covers a loss that the caller's own links never see,
  such as a reply that the other node could not queue.
- **Send only to a node that answered within the last second.** The engine's pings cover only nodes
  that share a cell, and an idle link is closed. Without this rule the first write to a long-dead
  node would end unknown. It costs a quiet cluster one round trip, and a busy one nothing.
- **Only a stored result ends doubt.** The first idea was to let any reply to the second attempt of a
  keyed call stand, except `NOT_APPLIED`. That is wrong: the second attempt may fail a constraint and
  record no key, and the first, delayed in a socket, may commit later. So the leader says whether a
  reply is the one stored under the key, and every other becomes `OUTCOME_UNKNOWN`.
- **A leaving node asks its callers to stop, and waits for their word.** The alternative was a last
  message saying "what I have not answered, I never ran". That is no proof if an earlier reply was
  lost, or if the message is read after the node has restarted.
- **A late call does not share a 404.** Lookups of one name are shared, but a call that joins a
  running lookup may come from a client that has seen the database created since.
- **Go round a cut through the follower that named the leader.** It has just shown that it hears
  from both ends. The relay tries once and judges nothing, so the retry rule stays in one place.

## The links

- **Each node dials the link it sends on.** There are two connections per pair, but no race over
  which to keep.
- **A channel is a byte stream that frames cut anywhere.** Large messages need no format of their
  own, and delay the other channel by at most 256 KiB a frame.
- **Acknowledgements, not `TCP_USER_TIMEOUT`.** The kernel of a paused process, or a stuck proxy,
  goes on acknowledging. A link in use asks for one byte back each second, and is dropped after 3 s.
- **A link replaces its predecessor with its first frame, not its greeting.** After a pause, the
  port's backlog is full of greetings whose diallers have given up.

## What the hop costs

Three nodes sharing one CPU took 3,500 postings/s, two thirds of them forwarded. Shares of `perf`'s
samples:

| | |
|---|---|
| `Router.Submit`, with the copy into the frame or the local queue | 1.3% |
| Receiving calls and replies, with the copy out of the frame | 1.4% |
| Sending replies | 0.4% |
| Writing frames, which also carry all of Raft | 3.0% |
| Reading frames, likewise | 1.2% |

That left nothing worth a second design. Pooling the forwarded bodies could save about 0.5%, at the
price of a buffer that is reused while something still points into it, and was not built. Nor was
writing frames on the engine's own goroutine: waking the senders is 0.3%.

## How soon to stop trusting a silent node

At first calls kept going to a node for the whole second that its last answer vouched for it, and
each unkeyed write among them ended unknown. Now, once every call to it has gone unanswered for
100 ms, new ones wait for an inquiry or go round. Unknown outcomes with five nodes on two CPUs at
1,500 postings/s, one run each:

| Fault | Trusted for 1 s | For 100 ms |
|---|---|---|
| A node is paused | 129 | 22 |
| One link is cut | 64 | 8 |
| A node is cut off | 125 | 17 |

## A node that is cut from two others

The independent check cut one node from two of the other four. Databases with exactly those three replicas took no
write for four minutes, although two of them had elected a leader. The old leader answered "no majority", routers took
that for a leader's last word, and those that could not reach it kept a relay to it. The answer now means "ask the
others", and the call is refused only if that lap finds nobody. We kept it to one lap, since calls that waited out
their three seconds for every database without a majority would crowd out the healthy ones.

That left the cut-off node itself, which reaches no replica that could name a relay. It now tries any node that is up.
