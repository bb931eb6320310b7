# A report beside a staged write can get `NOT_APPLIED` just after many other writes

Status: open

**How it showed.** In one run of `large.TestAWriteThatIsStagedEndsNoSnapshot` without its restart, one report of 14 got `NOT_APPLIED` before the write was answered. In later runs it was the first three each time, which had begun before the checkpoint of the table's filling. It is what remains of [a wider bug](staging-ends-reports.md).

**Cause.** A snapshot keeps the earlier writes that had no checkpoint when it began. After their checkpoint they count against the 128 MiB for old pages, although nothing has committed since. The first run was not traced, so it may have had another cause.

**What a fix needs.** That memory is really held, so leaving it uncounted would lift the limit. An open snapshot would have to move to the new checkpoint, while it is being read and while a fold asks which blocks it needs.
That was not tried: a mistake there is a wrong answer, and this is a refusal that a retry ends.

**Test.** `pages.TestASnapshotBesideAStagedWriteOutlastsTheCheckpointOfEarlierOnes`, which is expected to fail, and those reports in `large.TestAWriteThatIsStagedEndsNoSnapshot`.

**Found by.** The reviewer of changed tests.
