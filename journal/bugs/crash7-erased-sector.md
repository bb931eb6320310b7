# One erased sector kept a node from starting

Status: fixed

**How it showed.** With the first sector of one database's manifest reading as 0xff, as erased flash does, every start exited 65.

**Cause.** A manifest begins with four bytes that name its format, and their CRC-32. The CRC-32 of FFFFFFFF is itself, so the sector
passed for the intact tag of an unknown format, which stops the node.

**Fix.** Only another version of the manifest's own name is an unknown format. Anything else is damage, and that replica is rebuilt.

**Test.** `pages.TestErasedManifestIsDamage`.

**Cost.** None known. Later formats must keep the first three bytes.

**Found by.** The search for bugs in 31ebb87.
