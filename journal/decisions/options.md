# No option is ignored

**Problem.** Each administrative endpoint read the parameters and fields that it knew, and nothing looked at the rest. `restore?dry_run=1` restored,
since `dry_run` belongs in the body. `tokens?read_only=true` gave a token that writes. There were four JSON decoders, of which three refused unknown fields,
and three ways to read a flag: `erase=no` erased, while `partial=1` and `accept_data_loss=1` did nothing.

| Option | Outcome |
|---|---|
| Take each option in either place | It mends the two examples, and still ignores Turso's `?authorization=read-only` |
| Note what the endpoint has read, and complain of the rest | The complaint comes after the act |
| Each endpoint checks for itself | A new one that forgets is unsafe, which is how this began |
| **One table of each route's parameters and body, checked before the endpoint** | Chosen. A route without a row takes nothing |

The table names a body by its Go type, so the fields are written once. A name that is given twice is refused too, since one of the two would be ignored,
and so is a parameter that has no effect on that form of a list. An error names the option that differs only in place, case or underscores, and then all of them.

**What it found in our own code.** The console sent `limit` and `after` to five routes that have no pages, and `id` to `verify`. It also sent a `deadline` with
a deletion and a revocation, which never looked at it. Every JSON route now checks a deadline in one place, which replaced two helpers and eight calls.

**Tests.** `api.TestEveryRouteRefusesAnOptionThatItDoesNotKnow` takes its routes from the server, so it covers later ones.
