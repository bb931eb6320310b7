# A result that a client cannot read

**The problem.** `INSERT … VALUES (1e308*10) RETURNING f` committed, and its answer had `1e999`. The native `libsql` package and the Go driver rejected the whole
response as bad JSON. So a committed write looked failed, and every later `SELECT` of that value failed too. The rule: such a result never hides a commit.

| Option | What happens |
|---|---|
| `1e999` for all | Right in JavaScript. Go's decoder refuses a number out of range, and so does serde_json |
| Another literal that rounds to infinity | Both test the result and not the spelling. The largest finite number passes, and would be a wrong answer |
| The string `"Inf"` | The native package wants a number. By its source the Go driver would hand the string on: right in a `float64`, wrong in an `any` |
| An error for all | It takes infinity from the clients that read it today |
| **An error for those two** | `SQLITE_MISMATCH`, as for text that is not UTF-8. The statement is cut off before its end, so its write is undone |

Both name themselves in a header. The accepting node passes that on as the first field of the body, which needed no change of format, and the leader looks
at it only when it meets an infinite number. The cost is one copy of the body for those clients.

**Also looked at.** SQLite has no NaN. The native package read the largest and smallest floats, the largest integer, text with a NUL, empty text, an empty blob and an
empty column name without an error. `@libsql/client` throws on an integer beyond 2^53 by a setting that the server cannot see, so that is only documented.

`RESPONSE_TOO_LARGE` had no message because of the rule that a full response gives errors only their code: the rows that were about to be taken back counted as filling it.

**Left out.** Hrana 3 asks for `rows_read`, `rows_written` and `query_duration_ms`. SQLite counts rows read only in a build that pays for it in every loop, the
other two would lengthen each response and each stored result of the main job, and zeros would be false. No tested client needs them.
