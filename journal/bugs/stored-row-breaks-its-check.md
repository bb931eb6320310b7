# A row was committed that broke its table's `CHECK`

Status: fixed

**How it showed.** A `CHECK` on `json_object('doc', doc)` passed a value from `json()`, and `integrity_check` then failed.

**Cause.** The check sees a value's JSON subtype, which is not stored.

**Fix.** A new `CHECK` is held to the rule for indexes, and refused if it could see one. A table that has such a `CHECK` already keeps it.

**Test.** `sqlite.TestNoCheckMaySeeASubtype`.

**Cost.** Such a `CHECK` must be given `json(doc)`.

**Found by.** The reader of the project's own list of known bugs.
