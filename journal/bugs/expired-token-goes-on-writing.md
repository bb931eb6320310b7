# A token that had ended went on acting

Status: fixed

**Found by.** The tester of access. The long read was a known issue.

**How it showed.** Six cases with one cause:

- `expired-token-goes-on-writing`: inserts that were queued on a socket began 57 s after the expiry, and so did one whose body came late.
- `revoked-admin-token-acts-with-a-late-body`: 24 s after its revocation, a token made itself a new one.
- `cursor-outlives-a-revocation-and-a-suspension`: a fetch gave all rows 20 s later. A long read likewise ran to its end.
- `good-token-commits-a-write-of-one-revoked-by-id`: another token's `COMMIT` committed it.
- `leader-overlooks-the-revocation-of-earlier-admin-tokens`: such a token wrote through a node that had missed the news.
- `half-an-id-is-reported-as-revoked`: the command exited 0, and the token went on working.

**Cause.** A token was checked once, as a request's head arrived. The leader's second check knew only whole ids and epochs.

**Fix.** One function, `Revocations.Judge`, and an `Identity` that travels with the act. It is asked after the body and the queue, at the leader as the call begins, every 250 ms while it runs and before
its commit, for each line of a cursor and each piece of a file, and before an import is published. A transaction remembers its tokens. `db revoke` and a deletion tell the cell to end running calls.
Ids also match by their random part, and what can only be a cut id is refused. [The decision](../decisions/judging-tokens.md) has the choices.

**Test.** `node.TestEveryRouteRefusesATokenThatHasEndedInAnyWay`; `api.TestAnExportOrACreationEndsWithItsToken`; `database.TestALeaderJudgesATokenInEveryWay`, `TestARunningCallEndsWithItsToken`,
`TestATransactionEndsWithTheRevocationOfAnyOfItsTokens`; `security.TestACursorEndsWithItsTokenOrASuspension`; `auth.TestAPartOfAnIDRevokesItsTokenOrIsRefused`.

**Cost.** 25 bytes in each forwarded call, from cluster version 3 on. A cursor that is read for over 0.1 s makes an empty call at most that often. A token must outlast its export or import.
