# An upload that landed late made idle databases unrestorable

Status: fixed

**How it showed.** A pack's upload was given up, repeated and regrouped, and then the first landed. The backup was `failing`, and the latest state of idle databases was refused, until that node restarted.

**Cause.** The numbers between it and the next pack looked like a loss, and nobody removed it.

**Fix.** A node deletes any pack of its run that it has already regrouped. Until its next look, at most a minute later, such a restore can still be refused.

**Test.** `saver.TestAnUploadThatLandsAfterItsRegroupingIsNoLoss`.

**Cost.** None.

**Found by.** The tester of contracts.
