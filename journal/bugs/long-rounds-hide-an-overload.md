# With thousands of busy databases, an overloaded node refused almost nothing

Status: fixed

**Found by.** A developer, who watched the nodes of [the wide overload](../measurements/wide-overload.md).

**How it showed.** Each node had some 2,500 calls in flight, and went from 200 rounds a second to between 5 and 25. Writes and refusals took seconds. Checkpoints move on once
a round, so they all but stopped, and memory filled. Nodes took each other for dead.

**Cause.** Overload was judged only by how long a database waited for its turn. But a round does all the work that has gathered, and here it was the rounds that
lacked the CPU. The line of turns emptied during each one.

**Fix.** A node is *swamped* once it has spent 2 s more in rounds of 30 ms or longer than outside them (`pace.Swamp`). It then shares 512 unanswered calls for each worker among its
databases, and refuses the rest. A database that has none is never refused for this, nor is an open transaction.

**Test.** `database.TestASwampedNodeRefusesAllButEachDatabasesShare`, `pace.TestOnlyLastingLongRoundsSwampANode`.

**Cost.** A burst of over 2 s that used to be waited out now has calls refused.
