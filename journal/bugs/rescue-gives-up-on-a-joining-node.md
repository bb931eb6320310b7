# A rescue gave up on a node that was about to join

Status: fixed

`faults.TestRescue` failed in 2 of 45 runs on a crowded machine. `db rescue _root` answered `OUTCOME_UNKNOWN`,
"no answer from n2: context canceled", although it had taken effect, and every repeat said that no rescue was needed.

The last step tells each node that answered the roll about the new topology. An emptied node answers the roll before it has
joined, and it kept the call waiting for up to 5 s, until it had. But its engine sends nothing until then, so the caller
counts it as down, and gives up any call to such a node after a second. In the logs the join took 2.1 s.

| Option | |
|---|---|
| Probe a node's control port before giving a call up | Every call to a paused node would last a second longer |
| Repeat a call that was given up | A paused node would cost 10 s |
| **The caller waits: the node says at once that it has not joined, and is asked again** | Chosen. Dead and paused nodes cost what they did |

The unit test had called the receiving side alone, so it could not see the caller leave. It now makes the whole call.
