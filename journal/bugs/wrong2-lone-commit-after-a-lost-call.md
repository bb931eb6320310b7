# The advice to send COMMIT again could commit half a transaction

Status: fixed

**How it showed.** A call with `UPDATE` and `COMMIT` never arrives. The client does what the guide said, and sends `COMMIT` with its last
baton. That commits the transaction without the `UPDATE`, and says success.

**Cause.** The advice. No node can make that `COMMIT` safe: the request, and all that the cluster has seen, are the same to the byte as
for a client that never meant to send an `UPDATE`. The same goes for a call that was turned away before it reached its transaction,
if the refusal was lost: one that is answered marks its baton.

**Fix.** The guide says to repeat only a lone `COMMIT`, and otherwise to ask with `ROLLBACK`, and has a function that does so. The
project's client, shell and console send one statement in each call, and run nothing but `ROLLBACK` after one that may be missing. The
example uses keyed batches. None of them needed a change.

**Test.** `clients.TestJavaScript/retrying` runs the guide's function with the last call arriving first, late and never.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
