# A node kept up to 4 MiB for each peer that had ever been removed

Status: fixed

**How it showed.** Memory grew with each node that joined, took replicas and was removed.

**Cause.** The table of peers forgets none, and each kept the buffer of its last frame.

**Fix.** A peer out of reach gives its buffer back.

**Test.** `peers.TestPeerOutOfReachKeepsNoBuffer`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
