# A repeated recovery called other data recovered

Status: fixed

**Found by.** The tester of backup.

**How it showed.** It exited 0 with "had been recovered already" over a rehearsal's old rows (`recovery-after-a-rehearsal-keeps-the-rehearsal`), over those of another archive
(`recovery-from-a-second-archive-keeps-the-first`), and over a gap that it had met before its node restarted (`resumed-recovery-hides-a-gap`).

**Cause.** A name counted as done if its tokens' epoch matched.

**Fix.** Before it publishes a database, a recovery writes its archive, group, index, settings and any gap into the directory's table `recovered`. A repeat compares those with the archive,
and names what differs, or has been deleted since. It replaces nothing by itself, since applications may have written there.

**Test.** `TestARepeatedRecoveryNamesWhatDiffers` and `TestARecoveryRemembersAGapThroughARestart` in `test/backup`.

**Cost.** One more write to the directory for each database. A repeat cannot vouch for what 0.1.0 has recovered, and exits 3.
