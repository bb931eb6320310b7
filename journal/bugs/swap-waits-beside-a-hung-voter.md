# A move waited for all its newcomers beside a voter whose disk hung

Status: fixed

**Found by.** A fixer of the engine, from a reader's lead that [the swap](zone-loss-during-a-move-stops-databases.md) has no time limit.

**How it showed.** In the simulator. Two replicas were moving, and one newcomer got nowhere. An old voter's disk then hung. The other newcomer was level but never voted, so one more failure stopped the database.

**Cause.** The wait ended for a voter that was damaged or out of reach, but not for one that answered and logged nothing.

**Fix.** It ends once any voter has taken no entries for 10 s, whatever the reason (`multiraft/swap.go`). Of the voters that are to go, that one is demoted first.

While all voters work there is still no limit, since single steps would gain nothing and could leave two voters in one zone. A newcomer that cannot arrive [is replaced](move-waits-for-a-hung-or-full-node.md) instead.
Beside a lost voter, single steps stay: of three voters the group needs both others already, and would go on needing them until the last newcomer was level.

**Test.** `sim.TestAMoveDoesNotWaitForASwapBesideAHungVoter`.

**Cost.** If that voter recovers during the single steps, the group can depend on one zone until the move ends.
