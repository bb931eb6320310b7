# An upload failed for good above 78 GiB, or if the store was slow to complete it

Status: fixed

**Found by.** The tester of contracts, from the code. Both were then reproduced in tests, with lower limits.

**How it showed.** Such a database's file was never saved, and the backup stayed `behind` or `failing`.

**Cause.** S3 allows 10,000 parts, and each had 8 MiB. And any request was given up after 20 s of silence, though a store may take minutes to join parts.

**Fix.** A file's size decides that of its parts. The completion gets five minutes, and a second for each 8 MiB. No object of 78 GiB was tried.

**Test.** `store.TestAHugeObjectTakesLargerPartsAndNotMore`, `TestAStoreMayBeSilentWhileItCompletesAnUpload`.

**Cost.** Above 70 GiB an upload takes more memory, a 9,000th of the file. A store that hangs just during a completion holds that upload for longer.
