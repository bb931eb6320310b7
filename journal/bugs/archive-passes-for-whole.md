# Recoveries and exports took silence for an idle database

Status: fixed

**Found by.** The testers of the archive, of the operator's tools and of the core.

**How it showed.** Each exited 0. A recovery from a half-filled archive said "22 of 22" without ten databases. With `--lost-at`, one missed that a node had not been able to save for 100 s, and another that the bucket had been away for 80 s, since one clock was fast. One with `--at` gave a time that only the next archive had. `backup export --at` lacked a write from 20 s before that time.

**Cause.** The archive had no word on how far it was whole. A range of names without a list passed for empty, the latest sign of any node for that of all, and a history's last state for every later time.

**Fix.** All ask [the archive's record](../decisions/archive-record.md). A recovery also checks that the lists cover all hashes, and names the archive in which its cluster went on. Lists are saved ahead of tenants.

**Test.** `TestARecoveryIsCompleteOnlyAsFarAsTheArchiveShows` and `TestARecoveryNamesTheArchiveInWhichItsClusterWentOn` in `test/backup`, `saver.TestANodeThatCannotSaveLeavesOnlyItsOwnDatabasesUncovered`, and `coverage_test.go` in `internal/backup`.

**Cost.** A time within the last 20 s of a lost cluster may not be shown to be whole, unless a status was asked for after it.
