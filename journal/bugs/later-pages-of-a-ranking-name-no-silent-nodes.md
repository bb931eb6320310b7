# Later pages of a ranking named no silent nodes

Status: fixed

**Found by.** The fixer of the control plane, from the code. The fixer of backup showed it in the simulator.

**How it showed.** With a node down, `GET /v1/databases?sort=calls&after=...` had no `"silent_nodes"`, though that node's last counts were missing.

**Cause.** Only the first page asked the nodes, since to have them write again would move names between pages.

**Fix.** A later page asks every node too, and has none write.

**Test.** `simulation.TestALaterPageOfARankingNamesTheSilentNodes`.

**Cost.** One call to each node for each page, and up to 3 s if one hangs.
