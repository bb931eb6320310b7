# A store that had refused and then fell silent was `failing` or `behind` by chance

Status: fixed

**Found by.** `backup.TestNamesakesOfAnOutageKeepTheirOrder`, once, on a busy machine.

**How it showed.** The test waited two minutes for `behind`, and the status kept saying that the store refuses.

**Cause.** Nothing is tried while the archive's key cannot be read. So a job kept its last refusal if the key's check met the outage first.

**Fix.** While the store does not answer, an earlier refusal is still named, but counts as `behind`.

**Test.** `saver.TestAStoreThatHasFallenSilentNoLongerRefuses`.

**Cost.** None.
