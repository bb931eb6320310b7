# A founding that was cut short never ended

Status: fixed

**How it showed.** `elastic.TestFoundingSurvivesCrashesOnceBegun` failed once on a busy machine. The first founder had been killed
after it had made its replicas of the root and the shards, and before it had written its record. No node ever became ready.

**Cause.** A node that restarts with replicas [takes no new ones until its peers have answered](loss1-old-disk-votes-without-a-witness.md).
Nodes exchange no such messages until they have a cluster, and the second try at founding one needed new replicas.

**Fix.** Once every founder has said that it is blank, the first tells them so. Each that is still blank then waits for no fellow
founder, until it has a cluster. The replicas of the earlier try have never been used, and the janitors drop them.

**Test.** `elastic.TestFoundingStartsOverOnceTheReplicasAreMade`.

**Cost.** One more call to each founder, which must therefore be of this version.

**Found by.** The test suite.
