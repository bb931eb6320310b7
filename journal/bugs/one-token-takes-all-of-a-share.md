# One customer's token could take all of a node's room for large calls, or all its exports

Status: fixed

**Found by.** The tester of tokens.

**How it showed.** A token for `acme-*` announced large bodies for 56 names that did not exist, and another tenant's inserts of 100 KB got 503.
A token for one database read 16 exports slowly, and an admin's export and fork of another got no answer in 70 s.

**Cause.** Both shares were made when only admins had such tokens. Memory is shared by the name in the URL, and the leader was asked whether that exists only for a database's own token.
The 16 places for exports were not divided at all.

**Fix.** A service token's name is confirmed too before it takes from a budget or gets a socket. Exports are divided by token: each must leave as many places free as it holds, of 32.
Until cluster version 5 the leader is not told the token, and divides them by database.

**Tests.** `api.TestANameThatIsMadeUpReservesNothing` and `simulation.TestSlowExportsOfOneTokenLeaveRoomForOthers`.

**Cost.** A service token's first large call to a database in 10 s costs one more round trip to its leader.
