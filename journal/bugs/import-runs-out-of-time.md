# A large, sound file fails its import while others share the node

Status: fixed

**How it showed.** The month end at full size, on reference nodes, failed in its import in most runs: a file of 100 MB or more got `NOT_APPLIED`, "the call ran past its time limit".
That limit is 20 s and a second for each MiB. e1b777e9 never failed.

**Two wrong guesses.** The check runs at niceness 10, so the node's other work might starve it. Or the temporary file might fall out of the page cache, which would make each of its reads wait 0.7 ms.
To decide, each checking thread's `schedstat` and `io` were sampled once a second. The slowest thread of a failing run:

| Lived | On a CPU | Waited for a CPU | Reads | Read from the disk |
|---|---|---|---|---|
| 139 s | 18 s | 21 s | 430,000 | 6 MB |

So it was neither: for 100 s the thread was asleep.

**Cause.** Since e1b777e9 the file is read through `disk.File.ReadAt`, which expects to wait for the disk, and so gives up its Go processor before each call. An integrity check looks each row up in each index, with 8 MB of cache:
up to 800,000 reads of one page, nearly all from memory. After each one a thread that is locked to its goroutine had to be handed a processor again, behind the node's uploads, which took about 230 µs. The handovers were most of its CPU time too.

**Fix.** There are two. The second was not tried without the first.

1. The limit counts the thread's processor time, so no wait of any kind fails a file. It still ends an endless expression.
2. A temporary file is read from memory first, with `RWF_NOWAIT`, and waits only if that fails.

`flotilla bench month-end --reference --secure` on a quiet EPYC of 32 cores. The first two rows ran alternately, and then the last two. Every run that imported passed its audit.

| Build | Imported | The import, s | Slowest check, s | All checks, s of CPU | p99 at 15,000/s, ms |
|---|---|---|---|---|---|
| 8c37632c | 1 of 3 | Not recorded | 153; 139 in those that failed | 356 | 823 |
| With 1 (9e0e1846) | 3 of 3 | Not recorded | 168, 166, 144 | 300, 260, 306 | 153, 212, 170 |
| The same again | 3 of 3 | 182, 219, 166 | 136, 214, 162 | 291, 345, 345 | 189, 97, 98 |
| With both (7c2cc8bb) | 3 of 3 | 52, 51, 47 | 6, 7, 6 | 57, 55, 61 | 154, 69, 83 |

The sampling misses checks of under a second or two, so the last row's sum is too low. That build has this release's other fixes too, but none on the path of a check.
A write cost 282 to 287 µs of CPU with it, 283 to 292 with the first fix alone, and 295 in the one run of 8c37632c.

**Not tried.** A cache that holds the largest index would save most of the reads. Sixteen imports at once would then need a budget.

**Test.** `database.TestAnImportDoesNotFailForItsWaits` fails without the first fix. The second changes only time, and has none.
