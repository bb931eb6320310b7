# `PRAGMA secure_delete = ON` and `PRAGMA key` succeeded, and did nothing

Status: fixed

**Cause.** `secure_delete` was filed among the PRAGMAs that only tune SQLite. `key` is unknown to SQLite, which passes over it, but encrypts in SQLCipher and libSQL.

**Fix.** We went through all that are taken without effect, and asked what a program would then believe.

| PRAGMA | It would believe | Now |
|---|---|---|
| `secure_delete = ON` | Deleted rows are off the disk | Refused. To honour it [fails large deletions](../decisions/erasure.md), and leaves the log and the backup. `OFF` and `FAST` are taken |
| `key`, `rekey` and their `hex` and `text` forms | The file is encrypted | Refused, unless the key is empty |
| `locking_mode = EXCLUSIVE` | Other connections are kept out | Answers `normal`, which is how SQLite says that a mode was not taken. A refusal would stop programs that send it for speed |
| `synchronous`, `journal_mode`, `fullfsync` | Some degree of durability | Taken: every commit is durable |
| `page_size`, `auto_vacuum` | A layout | Taken: SQLite too ignores them in a file that exists, and reading them tells the truth |
| `trusted_schema = OFF` | The schema cannot call harmful functions | Taken: a tenant's SQL reaches none |
| The sizes of caches, `busy_timeout`, `read_uncommitted` and the rest | Nothing about results | Taken |

**Test.** `sqlite.TestPragmasThatWouldMisleadAreRefused` and `TestHarmlessPragmasAreTakenAndChangeNothing`.
