# After a rescue that ends a wait, a deleted database can serve for some seconds

Status: fixed

**Found by.** A developer, while checking the documents against the promises. It is what is left of the fixes for
[such a rescue](rescue-that-ends-a-wait-undoes-revocations.md), and for [a name that has passed on](revived-database-ousts-its-successor.md).

**How it showed.** In the control plane's simulation, one node remembered a deletion that the directory and the database's replicas lacked, as after a restore.
Just after `db rescue --all --lost` had answered, that database took a write. Ten seconds later it was gone. A deleted database is promised never to return.

If its name has since been given to another, an administrator or a token from `flotilla token --db` can reach the earlier one in those seconds, and what they write is set aside with
it. If no node remembers the deletion, and the earlier one has its tokens revoked just then, it keeps the name.

**Cause.** The end of the wait gives the old replicas their majority back at once. The janitors take the remembered deletions and the later databases to the directory only afterwards.

**What was tried.** Nothing more was built. Left to try: serve no database until every node has done that.

**Fix.** [The waiting node retires](../decisions/rescue.md), so its replicas make no majority. The shard has the remembered deletions before it answers anybody.

**Test.** `simulation.TestADeletedDatabaseTakesNoWriteJustAfterARescueBesideAWait`, which writes throughout the rescue.
