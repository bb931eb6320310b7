# A few slow, small messages make a node drop other tenants' results

Status: open

**Found by.** The tester of overload.

**How it shows.** Twelve unfinished messages of 40 KB counted for 384 MiB, and a neighbour's results of over 16 KiB were dropped.

**Cause.** A body of unknown size reserves 32 MiB once it passes 16 KiB.

**To try.** Charge it as it arrives.

**Test.** `overload.TestABodyIsChargedAsItArrives` is expected to fail.
