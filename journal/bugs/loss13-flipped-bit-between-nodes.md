# Without TLS, a bit that flipped between nodes was committed or exported

Status: fixed

**How it showed.** With `--insecure` and a proxy that flipped one bit, an import, a size limit and an export were changed, and nothing noticed.
A flipped bit in a link's greeting also made one node's messages pass for another's.

**Cause.** Only a link's frames had a checksum. The peer port's HTTP and the greetings relied on TCP's.

**Fix.** Without TLS a connection carries records with a running CRC-32C, below HTTP, so paths, headers, JSON and files are covered in both
directions, and no byte is used before it is checked. Links leave the records after their greeting, since frames have their own checksum.
A connection without records is refused. TLS was considered, with a key that everyone knows, but it would cost the frames too.

**Test.** `transport.TestNoFlippedBitGetsIntoACallWithoutTLS` flips a bit in each byte of a call and of its answer.
`transport.TestAFlippedBitDoesNotGiveALinkAnotherSender`.

**Cost.** The protocol of insecure clusters has changed: older nodes and newer ones refuse each other, so stop all to upgrade. Secure clusters
and the path of a write are as they were.

**Found by.** The search for bugs in 31ebb87.
