# A rescue of the root that had worked was reported as unknown, and its repeat refused

Status: fixed

**How it showed.** `independent.TestDirectoryRescued` failed twice of twice on a busy machine. Three emptied nodes had just been started when the root
was rescued. The command exited 4, and each repeat exited 1, since the root needed no rescue any more. Nothing was lost.

**Cause.** A rescue has every node that answers adopt the new topology. An emptied node answers before it has joined, and refused. In the run whose
logs were read, it joined a third of a second later.

**Fix.** Such a node waits up to 5 s to have joined, and then follows (`members/follow.go`). It cannot just agree, since it may be joining with an
earlier version.

**Test.** `members.TestANodeThatIsAboutToJoinFollowsOnceItHas`.

**Cost.** Beside a node that does not join, a rescue fails 5 s later than before.

**Found by.** The test suite.
