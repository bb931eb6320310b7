# Slow downloads of large rows can get a node killed

Status: open

**Found by.** The tester of overload.

**How it shows.** About 110 HTTP cursors over rows of 23 MB, each read at 512 KiB/s, had a node of 3 GiB killed.

**Cause.** A spooled row is gathered whole, and kept outside the account until the client has it.

**To try.** Copy spooled rows to the client in pieces.

**Test.** `overload.TestRowsThatAreBeingDownloadedAreInTheAccount` is expected to fail.
