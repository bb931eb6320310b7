# A rescue revoked tokens without a word

Status: fixed

**Found by.** The tester who checks the record of clients' requests.

**How it showed.** After the loss of a whole cell, `db rescue --all` brought its databases back without its notice, and their tenants got 401.

**Cause.** The command guessed at a revocation, from whether the same run had rescued one of Flotilla's own databases.

**Fix.** A rescue's result has `"tokens_revoked"`.

**Test.** `simulation.TestARescueSaysWhoseTokensItHasRevoked`.

**Cost.** None.
