# One tenant could exhaust a node's memory in five ways that no limit counted

Status: fixed

**How it showed.** Each of these took a node to about 3 GB, or a response far past its limit.

| | Cause | Fix |
|---|---|---|
| A call that fails as a whole | Its error, of any length, was repeated for each request | It is cut to 512 bytes, and after 1 MiB of response only the code is repeated |
| Scripts that fail | Their errors were written without a look at the response's size | Once the response is full, any error has only its code |
| Idle transactions | Each cached statement kept the JSON of its columns | It keeps at most 8 KiB |
| Replies that are not read | The rows of a failed statement stayed in the buffer's capacity | Such a reply is copied. Text and column names are measured as JSON before they are written |
| An import | The check kept a table's name once for each virtual column | It keeps a hash |

**Test.** `database.TestErrorsDoNotMultiplyAResponse`, `database.TestRowsThatDoNotFitLeaveNothingInAReply`,
`database.TestAnIdleTransactionKeepsNoLongListsOfColumns`, `database.TestCheckingAnImportDoesNotRepeatATablesNameForEachColumn`.

**Cost.** A statement with more than 8 KiB of column names describes them again at each run. A response can still pass its limit by
about 100 bytes for each request. What many calls take together is [crash1](crash1-large-writes-at-once.md).

**Found by.** The search for bugs in 31ebb87.
