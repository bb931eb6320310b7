# A write was applied twice if another in its turn undid its change

Status: fixed

**Found by** the tester of the engine.

**How it showed.** A credit of 10 and a debit of 10, neither with a key, reached the leader together. The credit's answer was lost between two nodes. Both calls succeeded, and the balance rose by 10.

**Cause.** The two [shared a transaction](../decisions/shared-transactions.md), whose commit changed no byte. The leader took that to mean that none of its calls had written, so there was no entry, and no receipt.
The next inquiry proved the credit absent, and it ran again on top of a debit that had been answered.

**Fix.** A call that has changed a row has written, whatever the bytes say afterwards. It touches the head, so that its turn has a delta, if only a header, which carries the receipts.
Separate transactions that cancel out have always made such a delta, so no format is new.

| Other way | Why not |
|---|---|
| An entry with receipts and no delta | The leader reads the file's size from each delta, and the backup would have met a new kind of unit |
| Run such calls again, unshared | An upsert that changes nothing is common, and would run twice |

The release of a call, the overtaking of reads and cancellation go by the same flag. A call that changes no row may still run again: it saw some state, changed none, and nobody has its first answer.

**Test.** `database.TestWritesThatCancelOutInASharedTransactionHaveReceipts`. The simulator has no SQL, and so could not have shown it.
The recorder now sends such pairs (`-transfers`). In 40 s of reset connections it found 80 wrong balances with release 0.2, and none with the fix.

**Cost.** A turn of shared calls that only set rows to the values that they had now waits for the log, and not for a round of heartbeats.
