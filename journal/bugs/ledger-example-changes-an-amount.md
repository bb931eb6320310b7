# The ledger example posted another amount than it was given

Status: fixed

**How it showed.** An empty amount posted 0, `12.000` posted 12, and `9007199254740993` lost its last digit and then broke `balances`.

**Cause.** The command made doubles of its arguments, and read balances as doubles.

**Fix.** An amount is a string of digits, a safe integer or a `bigint`, and balances are read as `bigint`.

**Test.** "an amount is posted as it is given, or refused", in `examples/ledger/ledger.test.js`.

**Cost.** None.

**Found by.** The tester who followed the manual as a new user.
