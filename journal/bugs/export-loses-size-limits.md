# A cluster that was rebuilt from exports had no size limits

Status: fixed

**Found by.** The reader of the project's own documents, where a guide admitted it.

**How it showed.** After `db export --all` and `db import`, every tenant could grow without its limit.

**Cause.** The manifest had holds, suspensions and withdrawals, but no limits.

**Fix.** Each entry has `max_size`, which earlier releases pass over. An import sets it on the database of the same name, unless that has a limit already or is the one that was exported.
A token that may import but not set limits gets a warning, since its import has always succeeded. A salvage still has no limits.

**Test.** `cli.TestAnExportKeepsSizeLimits`.

**Cost.** Three more requests for each database that has a limit.
