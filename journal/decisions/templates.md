# Templates for forwarded calls

**Problem.** Behind a load balancer four calls in five are forwarded. A posting and its reply are 3 kB of JSON, of which about 600 bytes differ from the last. They were two thirds of the bytes on the links,
and each byte is copied five times, checked twice, encrypted and decrypted. A profile at full size put the links' costs for bytes at about 7.5 µs a write.

| Option | |
|---|---|
| Compress each frame with S2 | Not built. A frame has three to ten messages, so the first of each kind would go whole |
| Differences from an earlier message | Not built. Sizes would tell someone who watches a link, and has a database, whether a guess at another tenant's value was right |
| Templates between routers | Not built. A router cannot know which definitions a broken link has lost |
| **Templates at both ends of a link** (`transport/template`) | Chosen. They last as long as the connection, and any bytes arrive unchanged |

Two clusters ran at the same time on the same CPUs, in memory, with a fixed pace. Figures are µs a write in the links and the templates together, from one profile each.

| | Without | With | Of that, the templates |
|---|---|---|---|
| Five nodes, loopback as it is, with packets of 64 KiB | 10.0, 10.6 | 9.6, 10.4 | 1.4, 1.7 |
| Three nodes, packets of 1,500 bytes and no offload | 13.8 | 10.8 | 1.1 |

**The wrong guess** was a gain of 3 µs on loopback. Bytes are cheap there, and a hole costs about 60 ns over both ends. The templates are kept for real networks, where
[links took 27 µs](../measurements/rented-machines-again.md). They have not been timed on one.

At first a frame with over 64 KiB of calls went without them, and so did nearly all of an overloaded node's. Learning every sixteenth message that fits no template never learned one of two kinds that alternate. It now goes by chance.
