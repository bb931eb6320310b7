# A revocation succeeded while nodes behind a cut went on taking the token

Status: fixed

**Found by** the tester of cells. The second way was found while fixing the first.

**How it showed.** Three nodes of a cell of six were cut off, and another cell borrowed one of them. `token revoke` exited 0, and 15 s later the token still wrote through the three. So it was with two of four nodes, once a fifth had joined.

**Cause.** A node goes on serving while it hears half of its cell, as it last knew that. The revocation counted the silent nodes by the present cells.

**Fix.** Nodes remember which version of the topology each other has shown, and the revocation asks them. A silent node that is not known to have seen its own entry counts in every cell that has another silent one.
Two count as half unless each is known to have seen a cluster of five. What nobody knows counts against success.

| Other way | Why not |
|---|---|
| Let no silent node change cells | One can fall silent between the change and hearing of it, and a join dilutes them without moving any |
| Keep the former cells in the topology | A new format, which grows with each join until something finds that all have heard |
| Fail with three silent nodes anywhere | No revocation would succeed while a zone is down |

**Tests.** `simulation/regrouping_test.go`.

**Cost.** A revocation that meets silent nodes makes one more call to each node. If the nodes that knew have all restarted, it may answer `OUTCOME_UNKNOWN` until the silent ones are back or removed. It is in force at all others meanwhile.
