# Django and read-only tokens failed where a file works

Status: fixed

**Found by.** The tester who played a new user, and the one who worked from other projects' bug reports.

**How it showed.** Four ways.

- `bulk_create` failed at 501 rows with Django 3.2, and `bulk_update` at 7,000 with all.
- Before 5.2, `inspectdb` and a change of `unique_together` failed.
- A constraint, index or generated column with one date function inside another was refused.
- A read-only token could not read within `atomic()`, or in any transaction of our clients.

**Cause.** In that order: the backend gave Django the node's very limit of arguments, which Django only estimates; Django looks a name up in double quotes; a long argument went into a subquery; and the clients begin with `BEGIN IMMEDIATE`.

**Fix.** The limit is an eighth, and 500 rows before 4.1. The look-up gets an argument. A schema repeats its arguments. If `BEGIN IMMEDIATE` without a key is refused as read-only, the client begins a transaction that only reads.
Repeating alone made tables that later migrations could not read: a time zone is 3,700 tokens, and sqlparse 0.5.5 stops at 10,000. So a schema looks the offset up in a text.

**Test.** `test_bulk_operations_are_split_into_what_a_node_takes`, `test_a_schema_has_nested_functions_and_is_read_back`, `test_a_token_that_only_reads_can_have_a_transaction`.

**Cost.** A read-only token's transaction takes one more call. An index with several date functions does not serve a query, whose text differs.
