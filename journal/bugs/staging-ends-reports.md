# A large write ends snapshots before it has committed

Status: open

**Found by.** The tester of large writes and reads.

**How it shows.** While an `UPDATE` of 234 MiB was staged, three of 14 read-only transactions got `NOT_APPLIED`.

**Cause.** A snapshot keeps the staged pages too, and they count against the limit for old ones.

**To try.** Pin a snapshot before the trailing staged changes.

**Test.** `large.TestAWriteThatIsStagedEndsNoSnapshot` is expected to fail.
