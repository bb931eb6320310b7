# A row that got another key escaped its older `CHECK`

Status: fixed

**How it showed.** A table had an imported `CHECK` on `json_array(a)`, and a trigger that changed each new row's id. An insert that is refused without the trigger succeeded,
and `integrity_check` then failed. An upsert and a cascading key did the same.

**Cause.** The second check notes the keys of written rows, and reads them after the statement. [An `UPDATE` of none of the `CHECK`'s columns was passed over](row-that-breaks-its-check-takes-no-update.md),
so the row was looked for where it no longer was.

**Fix.** An `UPDATE` that moves a noted row notes its new key. To note every changed key would have stopped the renumbering of a row that broke the `CHECK` long ago.

**Cost.** For a table `WITHOUT ROWID` we do not compare keys, which would take SQLite's affinities and collations. There, a statement that writes a checked column and then
sets another row's key has that row checked too.

**Test.** `sqlite.TestAnOlderCheckFollowsARowToItsNewKey`, and `TestARowThatBreaksAnOlderCheckStopsNoOtherWrite` for what must still pass.
