# A rescue dropped all that the backup had, for one damaged pack

Status: fixed

**How it showed.** The survivor had missed four writes, and the last one's pack had a flipped bit. The rescue exited 0 with none of the four.

**Cause.** It asked the archive for the last state alone, and passed the backup over if that failed.

**Fix.** It steps back to the last state that can be restored, and goes on from that if it is beyond the survivor's. Its answer then has a warning.

**Test.** `backup.TestARescueTakesWhatIsSoundOfADamagedBackup`.

**Cost.** The database is downloaded again for each step back.

**Found by.** The tester of backup.
