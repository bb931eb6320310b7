# After a power loss, writes end as unknown where a refusal would do

Status: fixed

**How it showed.** Each power loss of all nodes at month end left 4,000 to 6,600 writes with an unknown outcome.

**Cause.** By reading: the client port listened before the log was read, and calls then waited up to 15 s
for their database's replay, which is longer than clients wait.

**Fix.** The client port opens once the log has been read, so connections are refused until then. A port
that is taken is still reported first, unless another program takes it while the log is being read. A call that has waited
3 s for its database to be ready gets `NOT_APPLIED` (`database/tenant.go`), and the replay is still hurried. Elections and
hand-overs end within 2 s, so calls still wait those out. A repeated `COMMIT` gets `OUTCOME_UNKNOWN`, as with any refusal.

**Test.** `node.TestANodeThatIsReadingItsLogRefusesCalls`, and `database.TestACallThatWaitsForReplayIsRefusedSoon`.

**Cost.** A call whose database needs 3 to 15 s to replay used to succeed, and must now be sent again. The cluster's own
calls wait as before.

**Found by.** The search for bugs in 31ebb87.
