# Judging a token as its act takes effect

**Whose clock.** The leader must know a token's expiry, or a call could begin 15 s after it and run for 30. By its own clock, one fast node would refuse the good tokens of every
database that it leads. So a forwarded call carries the clock of the node that took it, and the leader keeps the difference.

**A transaction's earlier tokens** end it if they are revoked, but not if they have expired. Clients renew a token in the middle of a stream, and what it wrote while it was good is no leak.

**A pair behind a cut.** Either its leader stops, or no revocation answers 200 while two nodes of a cell are silent. The second keeps two of five serving, but then a leaked token
cannot be stopped there at all. We took the first. The loss of any two of five, or of the root's cell, costs nothing.

To ask the cell before a call, as administration does, would put a round of requests before a quiet node's first call, and could refuse calls under overload. A node that reaches
all of its mates is told of each revocation, so it extends its lease without asking. It asks only after a start, a pause or a lost peer.

**SQL and administration differ** in whose word counts. For administration, half of the cell must have been in touch since they started, or, outside the root's cell, all of it must answer. If SQL asked the same, a cell that loses power while the root's
cell is away would serve no tenant until its last node was back. So for SQL it is enough that a node was in touch before its start, [on the same disk](../bugs/forgetful-disk-puts-a-pair-in-touch.md).

**Proof of the secret.** A lone restored node cannot know of a revocation, whatever it asks. But whoever may rescue it has the secret, from which the revoked token was made.
The challenge is the deadline that those requests already carry, so the proof needs no state and lasts 10 s.

**What it costs.** Three nodes and 48 clients shared four CPUs of a busy machine, and inserted single rows into 16 databases, unevenly, for 6 s. Runs alternated, and every acknowledged row was there.
The new build had other fixes too. The noise hides any difference under a factor of two.

| Inserts a second | e1b777e9 | With these checks and the new audit log |
|---|---|---|
| With databases' tokens | 4,060, 2,938, 1,605 | 2,293, 3,122, 2,203 |
| With an admin token | 1,903, 2,630, 2,971 | 2,872, 1,437, 2,865 |

## Details that the manual leaves out

These hold for 0.2.0.

### Tokens and revocation

- If no replica of `_root` was in service, its disk may have been restored. The rescue then also ends all tokens from the secret, but the one that runs it. From then on `flotilla token --admin` needs the `--issuer` that the rescue and each 401 name, also after a recovery.

### A node that is out of touch

What else it takes depends on who made the token:

| Made by | At a node that is out of touch | Its revocation answers 200 once it is on the disks of |
|---|---|---|
| The cluster: `flotilla token create`, `flotilla db token` | 503 for everything. Prometheus sees that node as down | Most nodes of every cell, and all but two |
| The secret: `flotilla token --admin`. Or a build before 0.1.0 | `cluster init`. With `--secret-file`, which is not sent, also `status`, `node confirm` and `db rescue`. `/metrics` and what else `observe` may ask, if the node saw the others stop | Every node that is not named as lost |

A revocation that reaches fewer is committed all the same, answers `OUTCOME_UNKNOWN` and names the nodes: repeat it when they are back.

A node that may have forgotten a revocation does not count towards that half until it has been in touch itself:

- For SQL, that is one whose disk was emptied, restored or is not yet checked, unless the whole cell answers.
- For administration, it is any that has restarted, unless it is outside the root's cell and has heard all of its own.
