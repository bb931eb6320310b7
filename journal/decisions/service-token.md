# One token for a service

**Problem.** A process that serves 6,000 firms needed 6,000 tokens that expire, or a token that can make any, or the admin's, which can erase every firm.

| Option | Why not |
|---|---|
| A token that lists its databases and their epochs | Too long for a header, and out of date at the next sign-up |
| An admin token with a claim that narrows it | Safe only while every reader knows the claim. A scope of its own fails closed at any node that does not know it |
| A group of databases, stored in the directory | Every call would have to look it up, and the leader to be told of changes |
| **A scope with a pattern of names** | Chosen. The node that takes the call compares the name with the pattern, and asks nobody |

- **A call without an epoch used to be an administrator's**, which no suspension stops and whose reads are not billed. So a service's call says what it is, in a flag that an
  earlier leader refuses. That is why the scope waits for cluster version 4.
- **`db revoke` does not end it.** It has no epoch, since it is not one database's. Its id is revoked like any other, and the table of every route against every ending has it.
- **`--no-ddl` is judged as each statement is about to run**, and not in the authorizer, since compiled statements are shared between callers. `CREATE TABLE IF NOT EXISTS` of a table
  that exists is refused too, so that a service does not work until the day on which a firm lacks the table.
- **An empty pattern is an error**, or `--match "$UNSET"` would open every database.
- **A list's cursor is a name**, so the node reads on until it has a page of matching ones, and never hands out another's.

The check of a database's own token gained one comparison.
