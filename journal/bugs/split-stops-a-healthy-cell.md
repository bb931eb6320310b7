# A healthy cell cannot create or delete some names, if the root's cell fails during a split

Status: open

**Found by** the tester of cells.

**How it shows.** The cell with `_root` dies while a shard of another cell is being split. The names that are changing shards get 503 for creation, deletion and revocation until it is back. SQL is served.

**Cause.** The parent stops answering for those names before the copy begins. Only the root's leader finishes a split, and the heir answers only once the topology says so.

**What is mended.** Tokens could not be made either, so a tenant whose token expired was locked out. A token's epoch now comes from the parent's frozen row and from the database's own group.

**Left to try.** Let the parent's leader finish the copy, and callers use an heir that has opened its span. That was not built, since two other things rest on the heir having nothing of its own until then:

- A rescue of the heir starts the copy again from the parent's rows (`rescue/succession.go`). It would undo creations, deletions and revocations, so it must first learn to rebuild an heir as it does a shard.
- `Directory.Find` takes a live row from the parent, and lists wait for the topology.

Nodes of 0.2 do both, so it also needs a cluster version.

**Tests.** `simulation.TestACellMakesTokensWhileTheRootsCellDiesInASplit` passes. `simulation.TestACellDeletesItsDatabasesWhileTheRootsCellDiesInASplit` is expected to fail.
