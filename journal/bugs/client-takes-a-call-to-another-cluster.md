# A client took a token, or a write, to another cluster

Status: fixed

**Found by.** The tester of tokens. The second half was a known issue.

**How it showed.** With two clusters behind one balancer, the first calls for a database of the second went to the nodes of the first, with their token and SQL. And without TLS, an address that passed to another cluster within 10 s of its last use got writes.

**Cause.** All databases at an address shared one list of nodes. A probe showed which cluster an address had, but only now and then.

**Fix.** An answer names its cluster. A database goes to a learned address only if a probe has found that cluster there, and the call names it, so that another refuses with 421 before it looks at the token.
A database that has had no answer yet counts as the listed cluster's if a given address is a node itself, or if its token is the one that fetched the list. Nodes of 0.2.0 name no cluster, and for those a leader that is in the list counts.

At first only an address in the list counted as a node, and a tester of this fix showed that one given by its host name was then not outlived. So the list tells the client's port, which a proxy would change.

**Test.** `drivers.TestANodeGivenByAnotherNameIsOutlivedForANewDatabase`, `drivers.TestNoWriteGoesToAnotherClusterBehindItsBalancer`, and in `clients/go` `TestADatabaseGoesOnlyToTheNodesOfItsOwnCluster` and `TestNoWriteFollowsAnAddressToAnotherCluster`.

**Cost.** With tokens for single databases, each database's first call needs the balancer. During an upgrade, that also holds for a node of 0.2.0 that is given by another name than it advertises. Without TLS, whoever takes over an address still sees the token of one call, and a node of 0.2.0 there does not refuse it.
