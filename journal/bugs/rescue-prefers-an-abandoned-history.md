# A rescue returned to a history that had been given up, or obeyed its deletions

Status: fixed

**Found by.** The tester of known bugs, also as rescue-obeys-an-abandoned-deletion.

**How it showed.** An old disk was confirmed, and the node that knew better set its replicas aside and was refilled. Later the other two were lost. The rescue exited 0, and served
none of twenty writes that the survivor had. Or it dropped a live database that only the abandoned history had deleted.

**Cause.** Copies were ordered by term and index, also across histories. And the file `deletions` outlived its disk's retirement.

**Fix.** A forked copy is no tombstone and no claim to a name, and a source [only if it continues the living ones](rescue-prefers-a-stale-replica-to-its-own-history.md). If nothing else is left, the rescue is refused and says how to choose it with `--node`.
A disk that retires as forked sets `deletions` aside with its replicas. That makes it as forgetful as an emptied one, which is safe.

**Test.** `elastic.TestARescueIgnoresAHistoryThatWasGivenUp`.

**Cost.** One more step for the operator if a forked copy is the last.
