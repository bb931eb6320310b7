# A removed machine overwrote the topology with its old one

Status: fixed

**Found by.** A tester of the fix for a removed machine that takes its name back.

**How it showed.** `n5` was removed, another machine joined as `n5`, and then `n6`. The old `n5` started out of reach, took a `node drain`, and then met the cluster.
It answered 200, but no node was drained. The root's topology had gone from version 14 to 3, without `n6`, and with the old `n5` as a member.

**Cause.** Such a machine [keeps its old view](removed-machine-takes-its-name-back.md), and finishes its requests before it exits. An amendment took the root's
version for that of the view which it edited, so its compare-and-swap succeeded.

**Fix.** Reading the root fails unless the view has reached its version (`members/amend.go`).

**Test.** `simulation.TestARemovedMachineDoesNotOverwriteTheTopology`.

**Cost.** None known.
