# Month end on five slower machines

**The question.** On one machine, modelled reference nodes hold 15,000/s with a p99 of 52 to 76 ms. Five rented machines with the same limits
[ran out of CPU](reference-nodes.md) before d1d15c9. Their cores are slower, and a packet or a sync costs them more than loopback and a modelled disk do,
which one machine cannot show. Does the present code hold there, what is its highest rate, where does its CPU go, and do a kill and a pause look as they do on one machine?
