# A rehearsal's token opened the real cluster

Status: fixed

**Found by.** It was a known issue.

**How it showed.** A spare cluster with the same secret made an admin token and revoked it. It then read the real cluster's rows.

**Cause.** A token named no cluster.

**Fix.** From cluster version 3 on, a token that a node makes names its cluster as `iss`. The list of revoked tokens in a backup names the clusters that it speaks for, so a recovery takes over their tokens just when it takes over their revocations.

**Test.** `security.TestATokenThatOneClusterMadeOpensNoOtherWithTheSecret`. The recoveries in `test/backup` keep their tokens.

**Cost.** Tokens are 47 bytes longer.
