# A busy database's history lists, for a moment, a gap that is none

Status: open

**Found by.** The tester of the last fixes.

**How it shows.** With rewrites of 200 KB in small databases and no fault, 6 of 258 answers about a history had two ranges, 30 to 80 ms apart. Forks into those gaps succeeded, and the next answer had one range. 0.1.0 gave 6 of 228.

**Cause.** Not traced. The second range is one point, so a new base seems to be listed before the pack that leads up to it.

**Left to try.** List a range only once all before it is saved or given up. That was not attempted.

**Test.** `backup.TestAHistoryListsNoGapThatIsNone`, expected to fail when it meets the race, as it did in 4 of 10 runs.
