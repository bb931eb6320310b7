# Behind a very slow link, a rebuild never ends

Status: fixed

**How it showed.** In a unit test, a link that loses nothing takes 4 s over each piece of a file. The file never arrives. By
calculation, real links below about 3 Mbit/s are too slow.

**Cause.** A pull waits 3 s for its piece. Then the recovery is dropped, and begins its file again.

**Fix.** A pull says how large its piece should be. That is cut to a quarter, down to 16 KiB, when the sender falls silent behind a piece
or one of the last two recoveries runs out of time, and doubles again after quick answers. Pulls that ran out of time wait 6 s. A dropped
recovery keeps its part of the file for 10 s, and goes on from there at the next offer. The sender keeps the file until the follower has
moved on, so that the last piece may be lost too. A pull is no longer given up just because its sender is silent. If one entry is too large
for the link, the follower asks for the file, which can be cut smaller.

**Test.** `catchup.TestARecoveryEndsOnAVerySlowLink`, `catchup.TestAFileGoesOnFromWhereItWas`, `sim.TestAReplicaIsRebuiltBehindAVerySlowLink`.
`sim.TestAFollowerCatchesUpOnEntriesThatAreLargeForItsLink`. Links also have a bandwidth in the simulator's random runs. With real
processes behind links of 0.5 Mbit/s, a node caught up on 3.6 MB in 53 s.

**Cost.** One more field in a pull. A pull from a node that has died keeps its slot for 3 s, unless a new leader makes an offer.
While a piece takes over 750 ms, the two nodes take each other for down. A file still starts again if its leader changes, or no pull reaches that for 10 s.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
