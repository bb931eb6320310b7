# One flipped bit in a log set all of a node's replicas aside

Status: fixed

**Found by.** The tester of the core.

**How it showed.** One bit of a batch's header was flipped on two nodes of three. Every database stopped, and needed a rescue.

**Cause.** A batch whose header or outline failed its hash was a hole.

**Fix.** Open tries each bit against the hashes that are already there, in batches and in spill files. The records read correctly up to the bit, so only the bytes ahead of the first bad entry are tried, and no entry's data.
With 64 bits of hash, a million tries give a false match once in 10^13. [A whole lost sector](unreadable-batches-in-two-logs.md) still costs all replicas.
The first fix left the last batch out, where the tester of these fixes lost a node's replicas to one bit. That is now mended too, if it comes out whole (`raftlog.TestAFlippedBitInTheLastBatchIsNoTornWrite`).

**Test.** `raftlog.TestNoFlippedBitCostsMoreThanOneStream` flips every bit of a batch and of a spill file.

**Cost.** A start that meets other damage may hash up to 32 GiB in vain, which takes seconds.
