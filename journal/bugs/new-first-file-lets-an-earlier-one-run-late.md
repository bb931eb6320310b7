# If a folder's first file is new to an import, a file can run after a later, renumbered one

Status: fixed

**Found by.** The tester of the last fixes.

**How it shows.** An export has had `001_tables` and `002_cents`, which multiplies by 100. The new cluster's folder has `001_init`, which is the first file renamed and edited, `002_fee` and `003_cents`.
The fee runs after the multiplication, and gives 1205 where the order gives 1700. It is the same if the first file was dropped. Before [the fix of the order](earlier-file-runs-after-a-later-one.md), both files ran.

**Cause.** `checkDue` counts a renumbered file only if the database has had it since the cluster's first migration, so this passes for a squashed history.

**What was tried.** 9fba3019 counted every renumbered file, and refused this. It also refused a sound folder that repeated the SQL of a squashed file, with advice that could not help. f574e1ce took that back, and so let this in.

**Fix.** The two ledgers look alike, so [both are refused](../decisions/unknown-past.md) until the unknown names are retired. That also ends a race, in which the job began before the renumbered file was submitted.

**Test.** `migrate.TestNoFileRunsAfterARenumberedOneHoweverFewAreSubmitted`.
