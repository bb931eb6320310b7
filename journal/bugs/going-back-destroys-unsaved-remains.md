# Going back to 0.1.0 purged the only copies of a deleted database

Status: fixed

**Found by.** The tester of archives.

**How it showed.** A database was deleted while the store was away, so all three nodes set it aside. They went back to 0.1.0, which purged the copies within ten seconds.

**Cause.** 0.1.0 does not know their reason, and purges the copies of a deleted group.

**Fix.** It never purges a copy whose reason begins "its history may differ from its database's". The reason now begins so.

**Test.** `datadir.TestTheLastReleaseKeepsAnUnsavedCopy`.

**Cost.** None.
