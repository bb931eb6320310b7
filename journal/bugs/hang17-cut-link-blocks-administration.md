# One cut link blocked export, revoke and delete

Status: fixed

**How it showed.** With the link between two of five nodes cut, SQL went through a third. At either end, the databases that the other led could not be exported,
revoked or deleted.

**Cause.** Control calls had no relay.

**Fix.** When a replica names a leader that the caller cannot reach, the call goes through that replica. Exports, descriptions and verifications go through
another of the database's nodes. The relay reports whether it delivered the call, so "not delivered" is still proof.
A creation is [relayed too](creation-across-a-cut-link.md).

**Test.** `faults.TestAdministrationGoesAroundACutLink`, `rpc.TestARelayedCallKeepsItsMeaning`.

**Cost.** A new call in the peer protocol; an older node refuses it, and the caller fails as before.

**Found by.** The search for bugs in 31ebb87.
