# Of two followers without room, only the one that could not skip was asked to

Status: fixed

**How it showed.** Found by reading, and shown in the simulator. Neither follower had room, and the one further behind had a write that it
could not checkpoint, so it kept its file. The other could have skipped, but the database stayed unreadable.

**Cause.** The leader chose [the one further behind](two-followers-without-room.md), and never learned that it had refused.

**Fix.** A follower that has no room also says whether it could skip. Only one that could is asked, or goes before the other. One that was
asked, and has said for ten seconds that it cannot, no longer keeps the other from being asked.

**Test.** `sim.TestFollowerSkipsIfTheOneFurtherBehindCannot`.

**Cost.** One more flag in a message between nodes.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
