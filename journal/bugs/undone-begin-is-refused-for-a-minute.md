# A `BEGIN` that the node had undone was refused at each repeat, for a minute

Status: fixed, and never released

**Found by.** `test/healing`, in which the mix took a minute to heal in about half of its runs on crowded CPUs.

**How it showed.** One transaction took 60.0 s, and then committed. A trace in the client showed 122 attempts, the last refused with "another attempt at this BEGIN has arrived".

**Cause.** The client had left a slow node, which rolled the transaction back for it. The leader remembers a `BEGIN`'s name once a call comes with its baton, since any later attempt is then stale.
It took the node's own rollback for such a call. So the client's repeats were refused until its time ran out, and `Transact` started over under a new name.

**Fix.** A call that closes the stream shows nothing of the client.

**Test.** `database.TestABeginThatTheNodeHasUndoneCanBeRepeated`.

**Cost.** None. A leader of 0.2 still does this if a newer node passes such a rollback on to it.
