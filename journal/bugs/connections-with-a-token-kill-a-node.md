# One token's connections kill a node

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A read-only token made a call on each of 8,800 TLS connections, and then sent each a head of 34 KB and all but the last byte of a
body of 16 KiB. A node of 1 GiB was killed. With ordinary heads it peaked at 470 MiB. Without TLS, 9,900 killed a node of 768 MiB, and took 959 MiB of one of 3 GiB,
which would have accepted 32,768 under the systemd unit.

**Cause.** [Strangers share a budget](crash3-strangers-take-memory.md), but a connection that has shown a good token is in none. Each can hold
about 95 KB, or 135 KB with TLS, and their number was limited by the open files alone.

**Fix.** A node takes one connection for each 256 KiB of its memory at most. They can still fill about half of it, which is measured, and makes it lend less.

**Test.** `api.TestConnectionsFitTheMemory`.

**Cost.** A node of 3 GiB takes 12,288 connections, where it took 32,768. One database can have a third of them as sockets, which is under 4,096 on a smaller node.
