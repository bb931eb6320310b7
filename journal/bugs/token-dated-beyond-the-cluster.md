# A token that is dated beyond any time that the cluster knows outlives a revocation

Status: fixed

**How it showed.** `flotilla token --db` runs on a machine whose clock is an hour ahead. The token is refused at first. The database's tokens are revoked, and an hour later it works.
The same holds for a right date if all clocks are set back, and all of the cell's nodes were down when it was made. So it does if they crashed within 5 s of that, and their clocks are set back to within those seconds or had only just been stepped forward, or if their disks had no free block to record the time in. For a token that was made while
its name had no database, it is enough that the nodes have restarted, or all but one. It also holds for a token
from a fast clock that only a leader with the same clock has served, if that node is down at the revocation.

**Cause.** Such a token has a name and a date and nothing else. It is byte for byte the token that a right clock would make after the revocation, which must work.

**What was tried.** [Every date that was served, and every time that a node remembers, now counts](access2-revocation-with-slow-clocks.md). For the rest no rule can tell the two tokens apart, so no fix
is possible while `flotilla token --db` needs nothing but the secret: whatever else it put in a token, its machine would give the same in both cases.
Noting the tokens that were refused as early would stop only those that somebody had tried before the revocation, and a thief would not try. Recording the time more often would shorten the 5 s, but a crash can always come first. `flotilla db token` has no such fault.

**Fix.** That proof holds only while the command exists, so [it has gone](../decisions/tokens.md#no-clocks). A token without an epoch gets 401.

**Test.** `security.TestATokenOpensOnlyTheDatabaseThatItWasMadeFor` and `simulation.TestNoClockDecidesWhetherATokenIsRevoked`.

**Cost.** Tokens from `flotilla token --db` stop working, and making a token needs the cluster.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
