# A busy node refuses a large call with an HTTP error, which a client leaves its transaction for

Status: fixed

**Found by.** A tester of [the fix for half a surrogate pair](half-a-pair-ends-a-transaction-unseen.md).

**How it showed.** Slow uploads to other databases had filled a node's budget for bodies. In a transaction of `@tursodatabase/serverless`, an `INSERT` of 100 kB got 503,
and the application went on. The write before it was rolled back, the one after it was committed at once, and `COMMIT` failed. An application that lets the
error end its transaction is not affected.

**Cause.** Every other refusal is a Hrana error under status 200, with a marked baton that makes the rest of the transaction fail. This one came before the body was
read, so it had no baton, and [that package forgets its own](serverless-client-leaves-its-transaction.md). By reading, it also said `NOT_APPLIED` to a large repeat of a call that had committed.

**Fix.** The node reads such a body as a stream, keeps its baton and its requests without their arguments and long texts (`hrana/outline.go`), and refuses that like
any other call. A call without a baton still gets 503, which is true of it and ends no transaction.

**Test.** `api.TestACallThatFindsNoRoomGetsItsBatonBack` and `hrana.TestAnOutlineKeepsTheBatonAndWhatMayEndATransaction`.

**Cost.** Such a refusal reads the body for up to 5 s first. In a transaction that has written, it says `OUTCOME_UNKNOWN` if a text is over 1 KiB or the outline over
16 KiB, since what it has left out might be a `COMMIT`. In the second case a pipeline gets only one result. A baton of over 16 KiB gets 504.
