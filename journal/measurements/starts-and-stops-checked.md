# The narrower start and the evidence for a stop, checked by someone else

A check of [the rule for nodes that start together](../decisions/keepers-that-start-together.md), of [goodbyes](../bugs/stop-behind-a-rejecting-firewall-exits-0.md) and of
`flotilla cluster stop`. The verdicts are model-labelled. Each run on real nodes was made once, on one shared machine.

## The tests that were changed

The strongest check needed no judgement: the simulator of 8c37632c, with its own checkers, scenarios and 300 seeds, ran on the new engine with `TrustDisks`. Four tests failed.
Two expect bugs that are fixed, one demands the pledge, and one that the last of five exits 0. So the flag is the former rule, but for the pledge, which only served that exit code.

| Change | Verdict |
|---|---|
| Some twenty scenarios, the seeds and five process tests run with the flag and have a twin | As strict. No limit, time, workload or seed differs |
| Three scenarios with two histories have only the flag | Right: by default the second history does not arise |
| `mayWaitFor` has two new excuses | Neither holds with the flag, and they are the two clauses of the new rule. It also lost one, for the pledge |
| The simulated operator | It confirms only a node that waits for one disk while another starts. One restart beside a dead machine has a test without it |
| The model | It runs the real code, and demands admission as well as refusal |
| The last nodes of a stop in turn may exit 75 | The accepted break. The first three of five must still exit 0, and the simulator checks the files of the others if they do |
| The harness proves the secret when a node asks | As the command does. The test of a revoked token sends its own requests |
| Two looser twins | **Weaker, and mended.** One reads at the same node again. The other also runs with an operator who leaves the restored disk alone, and then needs no excuse |
| Tests that were left alone | **Some were weaker, and are mended:** see below |

A test can lose its point without failing, if the new wait keeps its scene from happening. Six planted bugs had shown that, so a temporary build named every test in which that wait lasted over a second.
In one scenario about an old disk, a node now waited where it used to go on. The storms over dormant replicas, the inquiries and a seed that is kept for a past bug had other histories than before.
These now run under both rules, as do the staged seeds, the other kept seed and two more scenarios. In most others the wait comes only as the cluster heals at the end.

The soak on real processes had a fault of its own: among three nodes it expected two that restart without the third to go on, which no rule allows. It now requires silence, and confirms them.

## Real nodes

Secure clusters ran under writes, and every acknowledged row was looked for afterwards. None was missing.

| Tried | Result |
|---|---|
| One restart beside one dead or paused machine, among four and five: eight orders and gaps, and rolling restarts by SIGKILL and SIGTERM | No operator. All databases took writes within 1.1 s of the node's readiness |
| A power loss of five, with one dead | Status names `node confirm --all`. Writes return 0.3 s after it, and the dead node later returns with nothing set aside. With `--trust-disks` they return after 2.1 s |
| The same in either or both of two cells, confirmed from the other cell too | One command ends it |
| `cluster stop` under load, also with two cells and just after a restart | Exit 0. Stock SQLite found every file sound, and with every acknowledged row |
| The same just after a join, and under a supervisor that restarts at once | Exit 0, with every node named |
| The same with a node dead, paused, cut off or killed meanwhile | Exit 3, which names it. Every file that was called whole was |
| SIGTERM to five at once, and Ctrl-C in `flotilla dev` | All exit 0 |
| SIGTERM in turn | 0, 0, 0, 75, 75, and no file lacked a write from before its signal |
| Three nodes of this build and two of 8c37632c: stops, power losses, restarts, and the way back | No wait beyond the rule's. `cluster stop` refuses, and stops nobody |
| A node that is cut off | Status needs the secret, and metrics answer 503 |

Two faults came from reading, and are mended. With the secret in its environment, `flotilla status` failed behind a load balancer if the node that it reached could not check the proof
(`client.TestAStatusDoesWithoutAProofThatTheNodeCannotCheck`). And a stop whose answer was cut short blamed something that is no Flotilla node (`client.TestAStopWhoseAnswerIsCutShortMayHaveHappened`).

What is left errs on the safe side. The node that was asked waits for the others' outcomes, so its `--stop-timeout` can end it with 75 although its files are whole. Of two stops at once, one may miss an outcome.
The command can return a moment before the last processes have exited, but after they have closed their databases.

## Hearsay

[Hearsay](../decisions/hearsay.md) came after these runs. The tests that it changed are as strict: a helper was split, and the simulator runs at version 4, which gates nothing else in the engine.
The restarts among five, the power losses in one cell and the mixed cluster were run again with it, and gave the same outcomes.

## The check's own changes

Another model read the tests that this check, and those of migrations, stock clients and the Go client, had changed. None is weaker: each keeps its seeds and limits, and gains a variant or follows a break that the changelog lists.
