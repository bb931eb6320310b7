# The documented upgrade did not work from 31ebb87

Status: fixed

**How it showed.** The guide gave only a rolling restart, at which the first node exited 65. After an export and an import, `flotilla migrate` refused the
whole directory for a file that 31ebb87 had taken. With that file corrected, every database refused it as other SQL under a known name. No data was lost.

**Found by.** A tester of the operator's tools.

**Cause.** The fixes changed formats, and the rules for a migration. The guides said nothing of either.

**Fix.** They give [the steps from one format to another](../../CHANGELOG.md#from-a-build-with-other-formats), and
[those that replace all migrations by one](../../docs/reference/migrations.md#starting-afresh), which is made from an export and changes no database that has the schema.
Both were followed from a real cluster of 31ebb87, with a file that is now refused, one that now fails and neither, and back again.

**Test.** `cli.TestAnUpgradeGetsPastAMigrationThatIsNowRefused` follows them, with this build on both sides.

**Cost.** The cluster is out of service for the upgrade. After starting afresh, a held database or an older export that lacks some of the old migrations
must be mended by hand, and rows that those put into new databases must be written into the new file.
