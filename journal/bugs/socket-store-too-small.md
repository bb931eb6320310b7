# Over a WebSocket, long SQL that is not ASCII failed with `SQL_NOT_FOUND`

Status: fixed

**How it showed.** `@libsql/client` sent 300 different statements of 4,900 Japanese characters. 90 failed, and so did a batch of 100.

**Cause.** That client stores up to 100 texts of under 5,000 characters, and ignores a refusal. They can pass the 1 MiB that a socket stored.

**Fix.** A socket stores 3 MiB, which holds that cache whatever its characters, and the leader lets one of its calls use as much.

**Test.** `api.TestSocketStoresAllThatTheStockClientCaches`, `database.TestOneBatchOfASocketCanUseAllThatItStores`.

**Cost.** A socket can hold 2 MiB more, within the same budgets.

**Found by.** A tester of the clients.
