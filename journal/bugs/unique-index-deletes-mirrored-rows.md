# A user's unique index on the mirror deleted other databases' rows

Status: fixed

**Found by.** The testers of the feed and of reports, whose case was `mirror-drops-rows-at-a-unique-index`.

**How it showed.** One firm's user vanished when another got the same address.

**Cause.** Rows were written with `REPLACE`.

**Fix.** A commit's rows are first deleted, and then inserted. A conflict is an error of that database.

**Test.** `consumers.TestAUsersUniqueIndexCostsNoRow`.

**Cost.** Two statements for an update.
