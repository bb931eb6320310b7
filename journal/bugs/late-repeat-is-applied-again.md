# A write that is repeated very late is applied again

Status: fixed

**How it showed.** A call with an `Idempotency-Key` was repeated after `--key-lifetime`, and applied a second time. The
README says at most once. By the same rule a `COMMIT` that is repeated that late may get `OUTCOME_UNKNOWN` for good,
which is never a false answer.

**Cause.** Old records are dropped as new ones are written (`database/keys.go`), and a key with no record is taken for a
new one.

**What was tried.** No fix is possible. A key is any text, and a database has a size limit, say of B bits, however many keyed calls it takes.
There are more than 2^B sets of keys, so two histories with different keys leave the same database. Take a key that only one of them had. In the
first its call is a repeat and must not be applied; in the second it is new and must be. The database cannot tell which. Each way round that gives
up something that the interface promises:

| Option | Why not |
|---|---|
| Keep a hash of every key for ever | At 8 bytes and 7,500 keyed writes a second that is 5 GB a day, three times over, and every database fills up in the end |
| Keep a filter of fixed size, and refuse what it matches | It refuses new keys for good, and in time all of them |
| Read the date in keys that have one, such as a UUIDv7, and refuse those older than the records | A client whose clock is behind loses its new writes, and one that is ahead does that to all others. Other keys gain nothing |
| Have the cluster issue keys | Clients choose them, and need no call before a write |

**Fix.** The proof says that there must be a horizon, not that it must be ten minutes. A client that retries after an outage or from a queue needs
hours. So [a fingerprint of each key is kept for a day more](../decisions/spent-keys.md), and the README promises 24 hours.

**Test.** `database.TestAKeyProtectsForADay`, `spent.TestABusyFirmsDay` and `security.TestAKeyOutlivesItsResultWhichThenNobodySees`.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
