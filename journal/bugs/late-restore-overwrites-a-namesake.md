# Restores and forks went by the name alone

Status: fixed

**Found by.** The testers of cells and of the connectors.

**How it showed.** A restore that waited in a paused node (`late-restore-overwrites-a-namesake`) or came from an old page (`console-restores-a-namesake`) changed the next customer's database.
`db restore --all` undeleted one that was deleted while it ran (`restore-all-revives-a-deleted-database`).

**Cause.** Both routes passed over `?id=`, and the commands sent neither that nor a deadline.

**Fix.** They check it, and the commands send both. `--all` sends the ids that it has listed. A command gives up if reading the id takes ten seconds.

**Test.** `TestARestoreOrForkWithAnOldIDChangesNothing` in `test/backup`.

**Cost.** Two more requests.
