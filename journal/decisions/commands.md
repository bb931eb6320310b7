# Commands that say what happened

A command times out on silence and not on length, and a change that got no answer is reported as `OUTCOME_UNKNOWN`.
A script is read and checked whole before any of it runs, and the console keeps one stream as the shell does.
A failed sync and an unknown format have exit codes of their own, which systemd does not restart.

**Timeouts.** Against a frozen node, commands were still waiting after 200 s. One limit for a whole request cannot suit both `status` and the import of
4 GiB. A limit on silence nearly does, but a node is silent while it checks an import: it allows itself 1 s a MiB for that, and 4 s a MiB to copy it
to the replicas. Adding those to the limit would leave an operator waiting 85 minutes on a frozen node for one GiB. So such a request asks
`/healthz` each time the limit passes. Behind a load balancer another node may answer that, so there is a cap too. The three commands that hung now exit 4 after 60 s.

**Lost answers.** The client notes whether it ever had a connection. Without one, nothing was sent. With one, only a 4xx, a redirect or
`NOT_APPLIED` proves that nothing happened; a proxy's 503 does not. The old code also replaced a whole error by "no node listens", which threw away how far the
command had come. Advice is now added to an error, and never put in its place.

**Redirects.** Go follows a 301 or 302 with a GET, so behind a redirect to https, `db delete` fetched the database's description and said "Deleted".
Repeating the method at the new address would work, but would hide that the token had just crossed the network in clear.

**Scripts.** The shell split its input again after every line, which took 34 s for one statement of 20,000 lines. One pass over such a script takes 3.6 ms.
Reading it all first also lets the shell refuse Latin-1 on the last line before the first has committed. The price is that a program can no longer
converse with the shell through a pipe. Bytes that are not UTF-8 cannot be sent at all, since Hrana is JSON.

The line editor takes a tab for completion, so the shell completes every word with a tab. The editor also turns bad bytes into U+FFFD before the
shell sees them, so at a terminal a statement with that character is refused.

**The console** ran each statement on a stream of its own, so `BEGIN` succeeded and was gone. Refusing `BEGIN` would have been honest, but whoever overlooked the
refusal would still commit the `DELETE` after it, and `PRAGMA foreign_keys` had the same fault. It now keeps the baton.

**After a failed sync,** Linux may mark the pages clean and keep them in its cache. A node that restarts two seconds later reads them back, syncs again with success, and
takes them for durable. This was reasoned and not reproduced. Staying down has a price: if every disk fails a sync at once, the cluster waits for a person.

## Details that the manual leaves out

These hold for 0.2.0.

### The command line

- Sizes and durations take units, such as `256MiB` and `30d`. No command takes a URL for a path, or follows a redirect.
- Without a terminal, a command that destroys data needs `--yes`.
- A command gives up on a node that is silent for `--timeout` (a minute), or 60 times that for an export, import or verification. `--max-time` bounds the whole command.

### Running SQL

flotilla sql acme < script.sql
    flotilla sql --all --format csv "SELECT count(*) FROM entries"     # one read on every database

A script stops at its first error, and says which lines were committed, which were rolled back, and which may have been either. One that is not UTF-8 does not run at all. As in `sqlite3`, CRLF inside its strings becomes LF.

Like [our clients](../../docs/guides/application.md#write-once), `flotilla sql` repeats a write or a `COMMIT` until it knows the outcome, at each address of `--url`, for up to 10 s.
Once a transaction has failed, the shell and the console run nothing more until `ROLLBACK`. If its `COMMIT` is in doubt, send that again to find out.
