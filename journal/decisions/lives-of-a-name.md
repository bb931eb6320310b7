# The lives of a name

**Problem.** The backup knew a name's databases only by their uploads, and a deletion only from memory. [Writes were lost](../bugs/deletion-destroys-unsaved-writes.md), and
[one customer got another's rows](../bugs/rescue-deletes-a-live-namesake.md).

| Question | Chosen | Not chosen |
|---|---|---|
| What orders a name's groups | The serial in their settings, which archives of 0.1.0 have already. Times place only a group whose settings are lost | A serial in the objects' names, which old archives lack |
| What records a deletion until it is saved | The directory's table `deletions`, whose tombstones have the name and serial. Each list says up to which of its numbers the ends are saved | A new table with a flag for each row, as first planned. That takes a second write for each deletion, and would have waited for `cluster upgrade` |
| What keeps unsaved writes | The replicas, set aside. Any of them can rebuild the file and upload it as a base | Keeping the deleted group in service, which needs a leader, ticks for ever, and cannot be purged. Holding the proposer while saving, which does nothing for a bucket that is away |
| Who decides to destroy | Only a notice that says "saved". Every other way to a tombstone sets aside | Always setting aside, which would replay three files for each deletion |
| How an undelete joins its past | An empty object, `revives-GROUP`. Without it the past takes a bookmark | `Settings.Origin`, which janitors and rebuilt shards take for a rescue |
| A repeated recovery that finds other data | Names it, and exits 3 | Replacing it, which could destroy writes |

**Wrong guesses.**

- At first only replicas that had applied the tombstone were kept. After a power loss none may have, though the directory knows of it.
- Only copies that were set aside counted in the lag. After a restart between the tombstone and that, the status said for seconds that all was saved.
- The census went by each group's end, and so revived the deleted database of an archive of the first format, which has only marks.
- The check of clocks compared the next change with a base from before it, and refused the times of an idle week.

**Limits.** 0.1.0 purges the kept copies if it is put back. The past of a database that lived and died within an outage is one state, its last.
`TestWholeLives` takes `-lives-seed`, `-lives-seeds` and `-lives-steps`. `TestWholeLivesUnderWrongClocks` also steps the nodes' clocks by up to ten minutes. Bookmarks, undeletes and the recovery must then be exact, and no time may lead to a namesake.
