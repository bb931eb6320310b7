# After a reboot of all machines, the backup could get a gap

Status: fixed

**How it showed.** With `--dead-after 3s`, replicas were being replaced when all five nodes lost power. The bucket worked throughout. 35 s later, as saving resumed,
one database of twelve got a new base, and the status said that its history had a gap before that. No acknowledged write was lost from the database.

**Cause.** This was found by reading, and gives the same message in the savers' model. The run kept no archive to confirm it by.
One node ends [its watch](../decisions/one-live-writer.md) first, and its peers hear of that up to a second or so later. Until then they mend nothing, and upload no pack.
A leader whose own log lacked the changes, as after a move, took their silence for proof that nobody had them. After an outage of the bucket it would have waited for 15 s.

A base that was due by its size could also be made while the leader waited, in either case. Only the newest base's chain is mended.

**Fix.** The end of a watch counts as the end of an outage. No base is begun while a hole may yet be mended.

**Tests.** `saver.TestALeaderThatIsAdmittedFirstWaitsForWhatOnlyItsFollowerHas` and `TestABaseThatIsDueWaitsUntilAHoleIsMendedOrGivenUp`.

**Found by.** A recorded run with power losses and a short `--dead-after`.
