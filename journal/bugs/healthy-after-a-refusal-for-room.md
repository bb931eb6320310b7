# Status said "Healthy" just after writes were refused for room

Status: fixed

**Found by.** The tester of known issues, in [the limits](../measurements/limits.md).

**How it showed.** In two of 18 runs that filled three disks.

**Cause.** A write is refused if it does not fit, which can be so while no disk counts as full. Status looked only at the disks.

**Fix.** The leader reports the refusal as failing upkeep, with the database's name, for 10 s (`multiraft/room.go`).

**Test.** `sim.TestARefusalForRoomShowsInStatus`.

**Cost.** One write that is too large for the disks puts status at risk for that long.
