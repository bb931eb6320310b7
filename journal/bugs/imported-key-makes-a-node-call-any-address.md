# An imported file made a node connect to any address

Status: fixed

**Found by** the tester of tokens.

**How it showed.** A row of the table of keys was edited to say that a cursor's rows wait at `127.0.0.1:29000`. After the import, a repeat of that call made the node dial it. A name with a path in it called a peer's internal methods.

**Cause.** An import kept recorded results, a replay returned them as the leader's response, and the node put the name in such a response into a URL.

**Fix.** Rows are fetched only from a member of the cluster. That also covers files which were imported earlier. Imports now drop their keys' results too.

**Test.** `api.TestRowsAreFetchedOnlyFromAMember`.

**Cost.** None.
