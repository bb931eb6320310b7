# Bugs

One file for each: how it showed, its cause, the fix, its test and what it cost. A number in a file's name is from the list of bugs that
were known at 31ebb87. [earlier.md](earlier.md) has the earlier ones.

**Open**, and so among the known issues in [the README](../../README.md#known-issues) or [the manual](../../docs/known-issues.md)

- [A database with two replicas running stops if three nodes of five fail at once](a-majority-of-two-among-five-stops.md)
- [A token from the secret opens every cluster that has that secret](admin-token-opens-every-cluster-of-its-secret.md)
- [A setting that a stock client's batch leaves on ends with the batch, with no error](batch-leaves-its-setting-in-silence.md)
- [Tens of thousands of calls that wait for a dead cell slow a Go program's other calls](calls-to-a-dead-cell-slow-the-others.md)
- [A crash loses the last seconds of usage, and a recovery all of it](crash-loses-usage.md)
- [A database with a majority is refused while the directory has none](database-waits-for-the-directory.md)
- [Deleted rows stay on the nodes' disks](deleted-rows-stay-on-disk.md)
- [On full disks under load, a `DELETE` that would fit can be refused untried](deletion-that-fits-is-refused-untried.md)
- [A dry run's `commits` is fewer than the transactions that a restore would take back](dry-runs-commits-counts-batches.md)
- [Early releases of the serverless client get none of its guards](early-serverless-releases-are-unguarded.md)
- [SIGTERM within milliseconds of a node's start kills it](early-sigterm-kills-a-node.md)
- [A stranger's flood keeps new connections waiting](flood-keeps-new-connections-waiting.md)
- [A damaged full-text index in a file from elsewhere can be imported](foreign-full-text-index-imports-with-its-damage.md)
- [One fork by time lacked a write that had been acknowledged 11 ms earlier](fork-by-time-once-lacked-a-write.md)
- [With one node down and a second full, restarts can leave a database unreadable](full-follower-waits-for-an-absent-one.md)
- [After db.Exec("BEGIN"), Go's pool can give the next statement to another connection](go-pool-parts-a-statement-from-its-begin.md)
- [Heirs stay cold on machines that never have CPU to spare](heirs-stay-cold-on-slow-machines.md)
- [A key cannot see all that its work does](key-cannot-see-all-of-its-work.md)
- [A migration can run although the application has run its SQL by itself](later-file-repeats-what-an-application-ran.md)
- [In an overload of writes, reports get almost no CPU, and some refusals take seconds](mixed-overload-starves-reports.md)
- [Where its connections leave no trace, the native `libsql` package can stay in its transaction](native-client-stays-in-its-transaction.md)
- [The native package's `SELECT ... LIMIT a, b` gives the wrong page](native-client-swaps-limit-and-offset.md)
- [A database that an earlier version spoiled exports, but does not import](old-databases-that-do-not-import.md)
- [Among three, a restart within 10 s of another machine's death waits for an operator](one-dead-machine-of-three-stops-a-restart.md)
- [A panic in a node's scheduler or router ends it](panic-in-the-router-ends-the-node.md)
- [Some of SQLite is refused](promise2-parts-of-sqlite-are-refused.md)
- [After the loss of all nodes, a recovery lacks the last seconds](recovery-lacks-the-last-seconds.md)
- [After its transaction() has thrown, a connection refuses plain statements until the next](refused-begin-wedges-a-shared-connection.md)
- [A removed machine keeps the secret](removed-machine-keeps-the-secret.md)
- [A report beside a staged write can get `NOT_APPLIED` just after many other writes](report-after-many-writes-is-ended.md)
- [A rescue from a replica that lagged loses writes, and revives a deleted database](rescue-revives-a-deleted-database.md)
- [A restored keeper that hears from nobody who knew can vouch for a second restored disk](restored-keeper-that-was-not-told.md)
- [A mistaken confirmation can undo a revocation](revocation-that-no-copy-has-is-undone.md)
- [A large, scattered write is refused for a row that already breaks an older `CHECK`](scattered-write-meets-a-row-that-breaks-its-check.md)
- [A replica that is being built behind a slow link has its database's writes refused](slow-learner-has-writes-refused.md)
- [Large writes can take a small log past its limit, with no fault](small-log-spills-without-a-fault.md)
- [A healthy cell cannot create or delete some names, if the root's cell fails during a split](split-stops-a-healthy-cell.md)
- [A node that has just started can call a sound backup `behind`](starting-node-calls-a-sound-backup-behind.md)
- [Stock SQLite can miss rows in a replica's index on edited JSON from before 0.2](stock-sqlite-misses-rows-in-an-older-json-index.md)
- [A table that is named like a part of a full-text index cannot be written](table-named-like-a-shadow-is-read-only.md)
- [Two logs that lose more than entries' data stop every database that the two nodes share](unreadable-batches-in-two-logs.md)
- [An upload that was on its way can reach the bucket after an erasure](upload-arrives-after-its-erasure.md)
- [Fixed workers can go on failing for up to a minute after a small burst](workers-prolong-a-small-burst.md)

**Fixed since 0.2.0**

- [`query cancel` succeeded for a late `COMMIT` whose transaction had committed](cancel-of-a-late-commit-succeeds.md)
- [A large restore in place ended in `OUTCOME_UNKNOWN` with no fault](large-restore-ends-unknown.md)
- [A slow body passed for a step of a transaction](slow-body-passes-for-a-step.md)
- [A regrouping at leisure stopped giving way to the tenants](slow-regrouping-stops-giving-way.md)
- [Beside other work in an overload, a transaction waited in line for each of its steps](transaction-waits-in-line-for-each-step.md)
- [`/metrics` took over a second whenever the cluster's verdict was slow](scrape-waits-for-a-slow-verdict.md)
- [After a pause of 4 ms, a full node's rounds stayed long](lone-worker-keeps-the-turns.md)
- [A call of the Go client could wait out its minute with no attempt under way](call-waits-out-its-timeout-after-a-dropped-attempt.md)
- [One tenant's large rows had its neighbours' refused](intake-shuts-out-a-neighbour.md)
- [On a busy core, a cold database read two pages in three singly](regions-turn-themselves-off.md)
- [A node went on refusing writes after a checkpoint had freed its log](freed-log-still-refuses.md)
- [After one slow transaction, two thirds of a database's transactions failed for as long as they kept coming](abandoned-begin-keeps-the-lock.md)
- [A transaction's rows were put down to the token that sent `COMMIT`](actor-is-whoever-commits.md)
- [Acts lost their audit lines on a full disk](acts-lose-their-audit-lines-on-a-full-disk.md)
- [Recoveries and exports took silence for an idle database](archive-passes-for-whole.md)
- [Backup's work grew with the square of a node's databases](backup-work-grows-with-the-square.md)
- [After a rollback of the cluster, an earlier bookmark gave a state of the other history](bookmark-names-another-state-after-a-rollback.md)
- [After a burst of reports, a node answered almost none, and one firm's flood held up its writes](burst-of-reports-never-clears.md)
- [After a burst of large rows, a node's other databases got almost no write through](burst-of-uploads-stops-every-database.md)
- [When a busy database's leader died, most writes in flight stayed unknown](busy-database-leaves-outcomes-unknown.md)
- [A call waited in the client past its timeout, and a short timeout ended `changes()`](call-outlasts-its-timeout-in-the-client.md)
- [The clients changed some values on their way](client-changes-a-value-on-its-way.md)
- [A client took a token, or a write, to another cluster](client-takes-a-call-to-another-cluster.md)
- [The Go driver's COMMIT goes on without a call that never arrived](commit-after-an-unanswered-call-commits-half.md)
- [The consumers took silent or stale nodes for no change](consumers-take-silence-for-no-change.md)
- [A table `NAME_content` beside a full-text index `NAME` could not be written, and the mirror left it out](content-table-is-taken-for-a-shadow.md)
- [While a cell was down, its tenants' calls and sign-ups held up those of the other cells](dead-cell-holds-up-the-others.md)
- [A deleted database kept its history for up to twice `--keep`](deleted-database-keeps-history-for-twice-its-keep.md)
- [While a cell was down, the list of deleted databases named live ones](deleted-list-names-live-databases.md)
- [Django's `Random()` inside `LPad` or a date function stored wrong values](django-draws-a-random-argument-twice.md)
- [Django and read-only tokens failed where a file works](django-fails-where-a-file-works.md)
- [`DROP TABLE` beside a copy that was never renamed left orphans](drop-beside-a-copy-leaves-orphans.md)
- [After the import of a dump, an index on a view of a view found the wrong row](dump-with-an-index-on-nested-views-finds-wrong-rows.md)
- [With the feed on, `DELETE FROM` a large table ran into the time limit](emptying-a-table-times-out-with-the-feed.md)
- [A large feed that had expired could not be read](expired-feed-cannot-be-read.md)
- [A cluster that was rebuilt from exports had no size limits](export-loses-size-limits.md)
- [A call that was "not applied" left rows for the next commit](failed-call-leaves-rows-in-its-transaction.md)
- [`feed on --all` succeeded, and later commits were not recorded](feed-on-all-misses-later-commits.md)
- [Each way of copying a file made other edits to it](files-leave-by-different-doors.md)
- [The first fixes of keys and runs had gaps](first-fixes-of-keys-and-runs-had-gaps.md)
- [A first `migrate` doubled a row that the application had inserted](first-migrate-repeats-an-insert-or-ignore.md)
- [A busy database refused writes for 10 s when a node returned as the logs turned over](follower-without-a-file-holds-writes.md)
- [Under uWSGI, Python workers read each other's answers](forked-workers-read-each-others-answers.md)
- [A full disk or a lack of memory took commits out of the feed](full-disk-takes-commits-from-the-feed.md)
- [With one disk full, another node's death left databases unreadable](full-follower-cannot-checkpoint-or-skip.md)
- [A full survivor blocked a rescue that the backup could have made](full-survivor-blocks-a-rescue.md)
- [A full-text table read the feed, others' keyed results and raw indexes](full-text-table-reads-what-is-hidden.md)
- [On full disks a database refused every `DELETE`, though two of its nodes could take it](fullest-leader-refuses-deletions.md)
- [Databases that hung held up the others for minutes](hanging-databases-hold-up-the-others.md)
- [A snapshot from a history that had ended could pass beside a second restored disk](hearsay-compares-positions-alone.md)
- [An import lost most of its calls, although no node refused any](import-gives-up-although-nothing-is-refused.md)
- [The import of a script with `VACUUM` said only "authorization denied"](import-of-a-script-with-vacuum-is-denied.md)
- [An imported file made a node connect to any address](imported-key-makes-a-node-call-any-address.md)
- [A node that was joining took another cluster's token, and dropped the actor](joining-node-lets-calls-in-unjudged.md)
- [After a restore, a transaction that was taken back passed for done](key-of-an-undone-transaction-passes-for-done.md)
- [A key passed for work that had not been done, or was dropped](key-passes-for-work-that-it-did-not-name.md)
- [A key turned a stock client's guards off, and its repeat was a mismatch](key-turns-off-a-stock-clients-guards.md)
- [`@libsql/client` throws on a large integer after its write has committed](large-integer-throws-after-its-commit.md)
- [Small writes to many databases with a large schema got a node killed for memory](large-schemas-kill-a-node.md)
- [A late upload and a restart made a sound archive look damaged](late-upload-and-a-restart-look-like-a-loss.md)
- [`db log` showed another row's changes, or none without saying why](log-row-shows-another-invoice.md)
- [The loss of the cell that held `_root` could not be rescued](lost-root-cell-cannot-be-rescued.md)
- [A report found other rows in the mirror than in the database](mirror-answers-a-report-differently.md)
- [A report on the mirror saw half of a migration](mirror-shows-half-a-migration.md)
- [The mirror never gave a column its type again, once its user had held the write lock](mirror-stops-tidying-after-a-slow-index.md)
- [The mirror took 3.5 GB for a fleet of 108 MB](mirror-takes-gigabytes-after-a-migration.md)
- [A cascade ran ten minutes after an `OFF` was refused](missed-off-is-forgotten-after-ten-minutes.md)
- [A mistyped `ROLLBACK` dropped a transaction, and the rest committed](mistyped-rollback-commits-half.md)
- [After `feed off --all`, the recorded rows could be read again](off-for-all-deletes-nothing.md)
- [An old copy that started without its root wrote to its original's archive](old-copy-without-its-root-writes-to-the-archive.md)
- [One tenant's tables stopped the mirror of all](one-tenant-stops-the-mirror.md)
- [One customer's token could take all of a node's room for large calls, or all its exports](one-token-takes-all-of-a-share.md)
- [One node's wrong clock took fresh commits out of the feed](one-wrong-clock-empties-the-feed.md)
- [Our own clients' ordinary calls passed for steps of a transaction](ordinary-calls-pass-for-transactions.md)
- [`retry` and `Transact` reported what was not so](outcome-speaks-for-one-call-only.md)
- [Our own clients cascaded with foreign keys off, and stored wrong counters](own-clients-escape-the-guards-of-the-node.md)
- [Django's and SQLAlchemy's `\w` passed over Müller](pattern-passes-over-accents.md)
- [A leader that was paused uploaded rows after their erasure](paused-leader-uploads-an-erased-databases-rows.md)
- [With Prisma, `once` paid twice, or skipped a payment](prisma-gives-a-key-to-another-caller.md)
- [Backup misread profiles of credentials, and waited for ever for their program](profiles-of-credentials-are-misread.md)
- [A long read outlived a revocation or a suspension, if its database had changed cells](read-outlives-a-revocation-after-a-move.md)
- [Some readers of a feed could take what all needed](readers-of-a-feed-take-all-of-a-node.md)
- [After a reboot, restarts kept the backup from saving, and its last listed time was refused](reboot-keeps-the-backup-from-saving.md)
- [A recovery from a bucket that was rolled back exited 0](recovery-from-a-rolled-back-bucket-exits-0.md)
- [A recovery had a clone's rows, and exited 0](recovery-has-a-clones-rows.md)
- [A recovery exited 0 though the bucket had lost a log and its marker](recovery-misses-a-lost-log-and-its-marker.md)
- [A recovery of an earlier archive brought back a database that had been erased since](recovery-of-an-earlier-archive-revives-an-erased-database.md)
- [During a recovery, the consumers were told that every database was deleted](recovery-posts-deleted-for-every-database.md)
- [A recovery revived a withdrawn migration, which deleted rows](recovery-revives-a-withdrawn-migration.md)
- [A join that was refused split its cell all the same](refused-join-splits-the-cell.md)
- [A revocation succeeded while nodes behind a cut went on taking the token](regrouping-lets-a-revoked-token-write.md)
- [Beside a bucket that throttled, a regrouping never ended](regrouping-never-ends-beside-a-throttle.md)
- [In Python, rows between `SAVEPOINT` and `RELEASE` were dropped](released-savepoint-is-lost-in-python.md)
- [A repair changed stored columns, and the feed did not say so](repair-changes-rows-outside-the-feed.md)
- [The late repeat of an erasure destroyed a later customer's deleted database](repeated-erasure-destroys-a-later-database.md)
- [The repeat of a restore that had undeleted took back acknowledged writes](repeated-restore-of-a-deleted-database-takes-back-writes.md)
- [A repeated sign-up handed out a database that lacked its tables](repeated-sign-up-hides-a-failed-migration.md)
- [Replacing an archive cut the history from 90 days to 30](replacing-an-archive-forgets-its-keep.md)
- [After a cell was rescued, a migration ran again on imported databases](rescue-of-a-cell-repeats-a-migration.md)
- [A restore forgot that a token had missed a `foreign_keys = OFF`](restore-forgets-a-missed-off.md)
- [Our clients' backlog kept a cluster overloaded long after a burst or an outage](retries-keep-an-overload-alive.md)
- [A revert changed rows 11 s after its token was revoked](revert-outlives-its-token.md)
- [A refused revert's advice did not work, or did harm](revert-that-first-never-helps.md)
- [After a change of the secret, a recovery undid a revocation](revocation-after-a-new-secret-is-undone.md)
- [Beside a bucket whose uploads took seconds, a revocation never succeeded](revocation-never-succeeds-beside-slow-uploads.md)
- [Deno, Bun and browsers could still apply a write twice](runtime-repeats-a-write-that-has-no-key.md)
- [A salvage and its import lifted suspensions and withdrawals](salvage-lifts-suspensions-and-withdrawals.md)
- [In Python, `executescript` committed half of the work of `transact`](script-commits-the-transaction-of-transact.md)
- [`--once` never ended while one database was busy](send-once-never-ends.md)
- [The serverless client's `migrate()` cascades from a row that it only deletes or rekeys](serverless-migrate-cascades-from-a-deleted-row.md)
- [A service token listed others' deleted databases, and could have a node killed](service-token-reaches-what-was-written-for-admins.md)
- [With the feed on, a database grew past its size limit without bound](size-limit-does-not-hold-with-the-feed.md)
- [An `UPDATE` in a database of 4 MiB was a `reset`](small-commit-of-wide-rows-is-a-reset.md)
- [After a short outage, fixed workers' transactions failed for good](spent-budget-keeps-itself-spent.md)
- [The recipe for starting afresh named the wrong last file](starting-afresh-follows-the-wrong-flyway-file.md)
- [The APIs without streams answered 400 for calls that had committed](stateless-list-commits-half-and-is-refused.md)
- [Stock clients lost a setting, or changed what they were given, without an error](stock-clients-lose-a-setting-or-change-a-value.md)
- [A stop leaves calls unanswered that take over 15 s](stop-cuts-calls-after-15-s.md)
- [A node that woke from a suspension obeyed a revoked admin token](suspended-node-obeys-a-revoked-admin-token.md)
- [A node that woke from a suspension ran a withdrawn migration](suspended-node-runs-a-withdrawn-migration.md)
- [An erased database came back, if an undelete was downloading it](undelete-under-way-outlasts-an-erasure.md)
- [An undo half ran under an unknown mark, or beside one of Prisma's comments](undo-half-without-a-known-word-runs.md)
- [A restore took back writes that its undo could not bring back](undo-of-a-restore-fails-after-unseen-rot.md)
- [A `BEGIN` that the node had undone was refused at each repeat, for a minute](undone-begin-is-refused-for-a-minute.md)
- [A user's unique index on the mirror deleted other databases' rows](unique-index-deletes-mirrored-rows.md)
- [On a full disk without a leader, elections could leave a gap in the backup](votes-use-up-a-full-log.md)
- [After a burst of transactions, or an outage, none committed any more](waiting-begins-take-all-connections.md)
- [The webhook never heard of a database that was deleted before its first delivery](webhook-never-hears-of-a-deleted-database.md)
- [A reader skipped the commits of a namesake that had been undeleted](webhook-skips-a-namesakes-kept-commits.md)
- [A node worked off calls whose clients had given up](work-outlives-its-caller.md)
- [A write was applied twice if another in its turn undid its change](write-that-another-cancels-out-is-applied-twice.md)
- [A write that committed after `OUTCOME_UNKNOWN` was left out of usage, unmarked](write-that-commits-late-is-not-billed.md)

**Fixed in 0.2.0**

- [Before `cluster upgrade`, a Go call that ran out of time could have the code `BAD_REQUEST`](go-call-out-of-time-is-called-bad.md)
- [After a reboot of all machines, the backup could get a gap](gap-after-a-reboot-of-all-machines.md)
- [Two visits at once left a database alone, and it got no further migration](second-visit-leaves-a-database-alone.md)
- [After disks that were far too slow have recovered, some calls are still refused](slow-disks-still-bring-elections.md)
- [A statement was freed as it started, and could end the node](statement-is-evicted-as-it-starts.md)
- [Disks that hover at their reserve can leave one node with most leaders, refusing most calls](nearly-full-disks-pile-leaders-on-one-node.md)
- [A node whose sync of the audit file failed ran on](failed-sync-of-the-audit-file-is-ignored.md)
- [A lone restored node shows a revoked token its status](lone-node-shows-a-revoked-token-its-status.md)
- [The last node to stop exits 0 with an old file, if its peers were confirmed behind a rejecting firewall](stop-behind-a-rejecting-firewall-exits-0.md)
- [Two restored disks and one dead machine among five lose acknowledged writes](two-restored-disks-of-five-lose-writes.md)
- [A restored keeper that has passed its start can vouch for a second restored disk](keeper-restored-just-before-forgets.md)
- [A quiet database keeps a leader whose disk is full](full-leader-sleeps-beside-slow-disks.md)
- [A large, sound file fails its import while others share the node](import-runs-out-of-time.md)
- [Behind a stalled reader, acts go on without their audit lines](audit-lines-are-dropped-while-acts-go-on.md)
- [A key's result showed any writer rows that had since been deleted](keys-result-shows-deleted-rows.md)
- [An older index on `jsonb_extract()` went on getting entries that stock SQLite does not find](older-index-on-edited-json-differs-for-stock-sqlite.md)
- [A row that got another key escaped its older `CHECK`](rekeyed-row-escapes-its-check.md)
- [`PRAGMA secure_delete = ON` and `PRAGMA key` succeeded, and did nothing](pragmas-that-promise-what-they-do-not-do.md)
- [One connection too many had a full node close all its busy ones](a-full-node-closes-all-busy-connections.md)
- [Another stream's rollback of a change of schema ended `defer_foreign_keys`](another-streams-rollback-ends-a-deferral.md)
- [The audit log lost lines, and left out what was done](audit-line-omits-what-was-done.md)
- [A bookmark, or a fork by time, lacked an acknowledged write](bookmark-of-a-deposed-leader-is-stale.md)
- [A broken answer without a length passed for a damaged object](broken-answer-passes-for-a-short-object.md)
- [A browser's write committed, and its page was told NOT_APPLIED](browsers-repeat-is-told-not-applied.md)
- [A recovery exited 0 although the bucket had lost a pack with its marker](bucket-loses-its-newest-pack-and-recovery-exits-0.md)
- [A call that never ran was not always told so](call-that-never-ran-is-not-told-so.md)
- [A call that was sent straight to a leader whose read hung was never answered](call-to-a-node-whose-reads-hang-is-never-answered.md)
- [A cancelled transaction committed](cancelled-transaction-runs-again.md)
- [A folder that was carried to another cluster was read under today's rules](carried-migrations-leave-new-databases-empty.md)
- [`salvage --choose` took a file that had been damaged on its way](choice-takes-a-file-damaged-on-its-way.md)
- [A clone could erase from its original's archive, lock it, and revive its tokens](clone-changes-its-originals-archive.md)
- [A clone of an idle cluster could erase, rewrite and end the tokens in its original's backup](clone-of-an-idle-cluster-ends-its-tokens.md)
- [A former archive that the nodes could not write to missed later revocations](closed-former-bucket-warns-on-every-revocation.md)
- [An archive that was deleted from a directory passed for an unmounted one](deleted-directory-archive-is-never-forgotten.md)
- [On MinIO, an erasure left the parts of an interrupted upload](erasure-on-minio-leaves-an-upload.md)
- [A column's name that is not UTF-8 was shown with U+FFFD](column-name-that-is-not-utf8-is-changed.md)
- [COMMIT went on without a call that the node could not read](commit-after-a-failed-call-commits-half.md)
- [COMMIT and ROLLBACK answered for another transaction](commit-answers-for-the-transaction-before.md)
- [After a rescue or a new secret, the repeat of a `COMMIT` that had committed got HTTP 400](committed-transaction-gets-400-after-a-rescue.md)
- [Beside `USING`, a common table expression was refused for its name](common-table-is-taken-for-a-hidden-one.md)
- [The serverless client's later writes joined a script that lacked its COMMIT](compat-script-without-commit-swallows-later-writes.md)
- [`node confirm` admitted a directory that the node knew to be a copy](confirmed-old-disk-loses-writes.md)
- [The console acted twice, or on something else than it showed](console-applies-one-write-twice.md)
- [The console dropped a table whose copy lacked rows](console-drops-a-table-whose-copy-lacks-rows.md)
- [The console showed a refusal for an action that had taken effect](console-is-told-that-its-action-changed-nothing.md)
- [A copy of an import without a record got every migration](copy-of-an-import-gets-every-migration.md)
- [A large cursor lost rows](cursor-cut-behind-nginx-reads-as-complete.md)
- [A cursor of many steps was refused long before its 8 GiB](cursor-of-many-steps-ends-at-32-mib.md)
- [A dump that was cut between two statements imported in part](cut-dump-imports-as-whole.md)
- [Nodes behind a cut took revoked tokens](cut-off-pair-takes-writes-from-a-revoked-token.md)
- [A damaged log raised no alert](damaged-log-raises-no-alert.md)
- [One damaged section cost a recovery up to an hour of sound changes](damaged-section-costs-its-whole-log.md)
- [A database was served before its migrations had run](database-is-served-before-its-migrations.md)
- [A deletion destroyed what was not saved, and a restart forgot it](deletion-destroys-unsaved-writes.md)
- [A plain deletion raised alarms](deletion-puts-the-status-at-risk.md)
- [The demo took more disk than the README said](demo-takes-more-disk-than-stated.md)
- [Deno's own repeat applied a write twice](deno-write-is-doubled-behind-haproxy.md)
- [A drill blamed the backup for what a tenant's own SQL had done](drill-fails-a-faithful-copy.md)
- [A restore's dry run said "no writes" if they came before an undelete](dry-run-misses-writes-before-an-undelete.md)
- [A dump renumbers rows under an index that the application itself has fed](dump-renumbers-rows-that-an-application-refers-to.md)
- [If a folder's first file is new to an import, a file can run after a later, renumbered one](new-first-file-lets-an-earlier-one-run-late.md)
- [A migration that was both renumbered and edited runs again on an import](renamed-and-edited-file-runs-again.md)
- [`migrate` left out a file such as `U2__code.sql`, and exited 0](folder-file-is-skipped-in-silence.md)
- [A dump that was not UTF-8 was imported unreadable, or garbled by our own advice](dump-in-another-encoding-is-garbled.md)
- [A creation whose migration failed answered like a sound one](creation-with-a-failed-migration-answers-201.md)
- [After a dump's import, a search found other rows](dump-renumbers-rows-under-a-search-index.md)
- [A database from another cluster got a migration after a later one](earlier-file-runs-after-a-later-one.md)
- [An empty flag made a purge or an undo take everything](empty-flag-widens-a-change.md)
- [Erased and expired databases left objects, and one bad mark hid all deletions](erase-is-overtaken-by-an-upload.md)
- [An erasure leaves the pages of an interrupted upload](erase-leaves-an-unfinished-upload.md)
- [A token that had ended went on acting](expired-token-goes-on-writing.md)
- [An export held deleted rows in a key's result](export-holds-deleted-rows-in-a-keys-result.md)
- [`backup export` refused the latest state just after a leader was killed](export-meets-a-hole-that-is-being-mended.md)
- [An export that had lost its last page imported unchecked](export-without-its-last-page-imports-unchecked.md)
- [A script that failed did not say that it had committed its first statements](failed-batch-is-half-committed-and-does-not-say-so.md)
- [Some failed syncs did not end in exit code 74](failed-sync-of-usage-exits-0.md)
- [A fast clock hid the loss of a pack](fast-clock-hides-a-lost-pack.md)
- [Age alone decided whose packs a steward regrouped](fast-steward-takes-live-nodes-packs.md)
- [The file of a creation that failed stayed set aside](first-file-of-a-failed-creation-stays-set-aside.md)
- [One emptied or restored disk had a cut-off pair take a revoked token](forgetful-disk-puts-a-pair-in-touch.md)
- [Beside an FTS4 index, a posting's lines were stored under entry 0](fts4-zeroes-last-insert-rowid.md)
- [After a node's death, a sound Go program's statement got SQLITE_MISUSE](go-pool-gets-misuse-after-a-restart.md)
- [The Go driver's WebSocket doubled and lost writes](go-socket-repeats-a-write-that-a-paused-node-holds.md)
- [Behind `deploy/haproxy.cfg` with TLS, a write in Go was applied twice when a node died](go-write-is-doubled-behind-http2-haproxy.md)
- [Going back to 0.1.0 purged the only copies of a deleted database](going-back-destroys-unsaved-remains.md)
- [A regrouping that failed halfway was reported as a lost pack](half-a-regrouping-is-called-a-loss.md)
- [A change of leader made the backup `behind` for a moment](handover-is-called-behind.md)
- [A harmless view slowed every statement](harmless-view-slows-every-statement.md)
- [Status said "Healthy" just after writes were refused for room](healthy-after-a-refusal-for-room.md)
- [Status said "Healthy" before a move out of a zone was over](healthy-before-a-move-out-of-a-zone-is-over.md)
- [Later pages of a ranking named no silent nodes](later-pages-of-a-ranking-name-no-silent-nodes.md)
- [`migrate --release` and `--resume` did not say that they were not saved](migrate-hides-that-it-is-not-saved.md)
- [A script turned foreign keys off for the next call, which then cascaded](idle-off-of-a-script-is-forgotten.md)
- [A renewal took a key that TLS cannot use](renewal-takes-a-key-that-tls-cannot-use.md)
- [Restores and reports of usage needed the root's cell](healthy-cell-needs-the-root-to-restore.md)
- [An upload failed for good above 78 GiB, or if the store was slow to complete it](huge-or-slow-upload-fails-for-good.md)
- [Memory that a node had given back still took the place of its page cache](hollow-huge-pages-take-the-page-cache.md)
- [The import of a folder left out dumps and holds](import-of-a-folder-leaves-out-its-dumps.md)
- [A database that 0.1.0 imported before any migration got them all](import-of-the-last-release-gets-every-migration.md)
- [An import started a migration after its withdrawal](import-starts-a-migration-after-its-withdrawal.md)
- [A database that was imported before the cluster had migrations got them all again](imported-database-gets-its-migrations-again.md)
- [An imported file's trigger ran without a limit of time](imports-trigger-runs-without-a-time-limit.md)
- [A new node split off a cell that was mostly dead nodes](join-splits-off-a-cell-of-dead-nodes.md)
- [A join with USING read deleted rows](join-using-reads-deleted-rows.md)
- [A joining node took another cluster's token](joining-node-takes-another-clusters-token.md)
- [Staging used up a key's lifetime](key-expires-while-its-write-stages.md)
- [A killed node that then lost its disk left usage unmarked](killed-node-passes-for-stopped-in-usage.md)
- [Later writes joined a transaction that their client had left](knex-writes-after-a-failed-commit-are-lost.md)
- [After a large commit, its call was told of corruption, or cascaded despite a refused `OFF`](large-commit-misleads-the-reader-of-keys.md)
- [A large write waited for a bucket that its node had never reached](large-write-waits-for-the-bucket.md)
- [A fork that was held up made a database under a name that had been deleted meanwhile](late-fork-revives-a-deleted-name.md)
- [A file system that told of a lack of space only at the sync ended the node](late-lack-of-space-ends-the-node.md)
- [Restores and forks went by the name alone](late-restore-overwrites-a-namesake.md)
- [A restore by time could lack a write that a new leader had acknowledged](late-stamp-hides-a-successors-write.md)
- [An upload that landed late made idle databases unrestorable](late-upload-makes-idle-databases-unrestorable.md)
- [A leader that alone cannot reach the bucket has no second holder](leader-cut-off-from-the-bucket-has-no-second-holder.md)
- [The ledger example posted another amount than it was given](ledger-example-changes-an-amount.md)
- [Databases that had been left alone got a migration without a trial](left-alone-fleet-gets-no-trial.md)
- [With thousands of busy databases, an overloaded node refused almost nothing](long-rounds-hide-an-overload.md)
- [Seven faults in the first fixes to migrations and dumps](legacy-rename-commits-orphans.md)
- [While names changed cells, a list left a part of the directory out](list-calls-a-splitting-cell-down.md)
- [Nodes that were named as lost went on acknowledging writes](lost-nodes-acknowledge-writes-after-a-rescue.md)
- [Calls and replies between nodes, and copies of calls, were in no account](memory-between-nodes-is-in-no-account.md)
- [`flotilla migrate --only` left a database out of its counts](migrate-only-counts-too-few.md)
- [`flotilla migrate` ran files that their tool would not, and left out others](migrate-runs-a-file-that-drizzle-does-not-list.md)
- [An undo half ran under an unknown mark, and a mark was cut out of a string](migrate-runs-an-undo-half-in-another-spelling.md)
- [A migration ran on 16 databases at once, and listed them all as failed for time](migration-times-itself-out.md)
- [A quoted name that is no column was taken for a string](misspelled-quoted-column-is-a-string.md)
- [A corrected `--applied-through` was ignored, and a migration ran again](mistaken-applied-through-runs-a-migration-again.md)
- [A database that moved during an outage, after its leader's restart, got a gap in its history](move-during-an-outage-leaves-a-gap.md)
- [Removing a drained node just after an outage took its reserve along](removal-of-a-drained-node-drops-its-reserve.md)
- [A long read could end `defer_foreign_keys` before its transaction](moved-read-ends-a-deferral.md)
- [The native client lost writes under default settings](native-stays-in-its-transaction-behind-a-proxy.md)
- [Behind a proxy, a client was sent elsewhere with its token](nginx-host-header-sends-the-token-elsewhere.md)
- [Disks without a free inode took a new database, which could then not be read](no-free-inode-leaves-a-database-unreadable.md)
- [A node that died during an outage of the bucket took history with it that its followers had had](node-dies-while-the-bucket-is-away.md)
- [A node that joined while the bucket was away spooled nothing](node-that-joins-in-an-outage-spools-nothing.md)
- [A node that returned at peak led nothing, while the others refused calls](node-that-returns-at-peak-leads-nothing.md)
- [An object that had once been missing was never used again](object-that-was-missing-once-is-disowned.md)
- [The scope observe saw tenants' values](observe-reads-rows-in-migration-failures.md)
- [During an upgrade, a node of 0.1.0 migrated an import that was to be left alone](old-coordinator-migrates-an-import.md)
- [During an upgrade, a new node left a BEGIN to a leader that left it to the node](old-leader-takes-a-sockets-lone-begin.md)
- [A `CHECK` from an import or an earlier release passed a row that broke it](older-check-sees-a-subtype.md)
- [A 404 was believed from a gateway, and not from a deletion](one-bare-404-drops-a-pack-from-a-recovery.md)
- [One flipped bit in a log set all of a node's replicas aside](one-bit-in-a-log-sets-all-replicas-aside.md)
- [One restore was made twice](one-restore-is-made-twice.md)
- [One token could take all of a node's connections](one-token-takes-all-connections.md)
- [One write under a fast clock spoiled restores by time](one-write-under-a-fast-clock-spoils-restores-by-time.md)
- [`OR FAIL` acted as `OR ABORT` after a refused `OFF`](or-fail-loses-its-rows-after-a-missed-pragma.md)
- [Removing a healthy node marked usage as incomplete](orderly-removal-marks-usage-incomplete.md)
- [A result could pass its limit, and its key's record was then called damaged](oversized-result-is-called-damaged.md)
- [A panic in the scheduler or the router hung a node whose log was not read](panic-hangs-behind-a-stalled-reader.md)
- [A paused migration took no correction once its refusal was gone](pause-without-its-refusal-takes-no-correction.md)
- [A paused leader dated its last write after its successor's](paused-leader-dates-a-write-late.md)
- [A paused node of another cell kept a database from being undeleted](paused-node-of-another-cell-blocks-undelete.md)
- [A piped dump lost tables, or left half of itself behind](piped-dump-leaves-data-out.md)
- [A power loss after a burst of writes leaves a gap in the backup](power-loss-after-a-burst-leaves-a-gap.md)
- [A PRAGMA that one call had used was gone for the next](pragma-that-was-used-ends-with-its-stream.md)
- [A provision token could not import a directory](provision-cannot-import-a-directory.md)
- [A purge deleted the last sound copy](purge-deletes-the-last-sound-copy.md)
- [A query that commits could fail with "the statement is a long one"](query-that-commits-is-called-long.md)
- [Statements behind a refused BEGIN committed one by one](queued-begin-commits-half.md)
- [A repeated recovery called other data recovered](recovery-after-a-rehearsal-keeps-the-rehearsal.md)
- [A recovery by time believed a clock that was set back later](recovery-by-time-believes-a-slow-clock.md)
- [A recovery by time had databases with a migration, and a cluster without it](recovery-by-time-forgets-a-migration.md)
- [A recovery revived tokens, and an undelete lifted a suspension](recovery-forgets-a-revocation-after-an-undelete.md)
- [A recovery ran a withdrawn migration again](recovery-reruns-a-withdrawn-migration.md)
- [A lost PRAGMA foreign_keys = OFF let a refill empty child tables](refill-after-a-missed-pragma-empties-children.md)
- [A large write that was refused left a follower's disk full](refused-write-leaves-a-follower-full.md)
- [A statement that compiled many patterns took no turns meanwhile](regexp-compiles-without-turns.md)
- [A `REGEXP` with many groups took memory that was in no account](regexp-groups-take-gigabytes.md)
- [`backup rekey` locked the archive on a store that answers 403 for a missing object](rekey-locks-out-credentials-for-one-prefix.md)
- [A cursor that came through a third node lost its rows after two minutes](relay-ends-a-paused-cursor.md)
- [`node remove` discarded the changes that waited in the node's spool](removal-discards-the-spool.md)
- [A dead node was removed though it had the last sound file of `_root` or the directory](removal-reads-no-system-database.md)
- [A socket that had renewed its token lost its cursor](renewed-token-loses-its-cursor.md)
- [A renumbered folder ran a second time on imported databases](renumbered-folder-runs-again-on-imports.md)
- [An import with `--applied-through` could not be repeated](repeated-import-with-a-past-differs.md)
- [A recovery after a rehearsal ran a withdrawn migration](repeated-recovery-runs-a-withdrawn-migration.md)
- [Stopping or moving the backup during an outage deleted the unsaved history](replacing-an-archive-drops-the-spool.md)
- [After two restores, replicas differed unnoticed, and the last copy of a write was destroyed](replicas-differ-unnoticed-after-two-restores.md)
- [The backup confused databases that had had the same name](rescue-deletes-a-live-namesake.md)
- [A rescue ignored the backup if the only copy was damaged and set aside](rescue-ignores-the-backup-beside-a-damaged-copy.md)
- [A rescue refused a database that had just moved, and that only the backup had](rescue-ignores-the-backup-of-a-moved-database.md)
- [A rescue dropped the databases that only the backup had](rescue-of-a-lost-cell-ignores-the-backup.md)
- [A rescue dropped all that the backup had, for one damaged pack](rescue-passes-over-a-backup-with-one-bad-pack.md)
- [A rescue passed over a damaged copy that had got further, and did not say so](rescue-passes-over-a-damaged-copy-in-silence.md)
- [A rescue told of a further, damaged copy only when it had passed over it](rescue-only-warns-of-a-further-copy.md)
- [A rescue passed over two copies with every write, because their disks were marked as forked](rescue-prefers-a-stale-replica-to-its-own-history.md)
- [A rescue returned to a history that had been given up, or obeyed its deletions](rescue-prefers-an-abandoned-history.md)
- [A rescue revoked tokens without a word](rescue-revokes-tokens-without-a-word.md)
- [No database could be rescued while a node of another cell was down](rescue-waits-for-an-unrelated-node.md)
- [After a rescue of the directory, usage lacked whole days and did not say so](rescued-directory-hides-lost-usage.md)
- [A restart with a slow clock ended the cluster's backup](restart-with-a-slow-clock-ends-the-backup.md)
- [A whole cell that restarted without the root refused sign-ups](restarted-cell-refuses-sign-ups.md)
- [An import that was restored over a namesake got all its migrations again](restore-in-place-forgets-an-imports-past.md)
- [Usage lacked the counts of a lost disk, and did not say so](restarted-mates-forget-lost-usage.md)
- [A restore or fork outlived its token](restore-outlives-its-token.md)
- [A restore of a canary exited 0, and its migration ran again](restore-reruns-a-paused-migration.md)
- [A restore took back writes that the store had lost, so that they were nowhere](restore-takes-back-writes-that-the-store-has-lost.md)
- [A state from before `--applied-through` got the adopted migrations again](restore-to-before-adoption-repeats-migrations.md)
- [A node that returned from an abandoned history undid later changes to the cluster](returning-node-undoes-later-changes.md)
- [A node that returned from an abandoned history undid revocations, and turned the backup off](returning-node-undoes-later-revocations.md)
- [A node that had been down uploaded an erased database's rows](returning-node-uploads-an-erased-database.md)
- [After confirmations in two histories, both sides set their replicas aside](rival-confirmations-retire-both-sides.md)
- [After the bucket was rolled back, status said ok of writes that could not be restored](rolled-back-bucket-goes-unnoticed.md)
- [A cluster that was rolled back by one write saved a chain that could not be restored](rolled-back-cluster-mixes-two-histories.md)
- [Rot in a database's last entry set all of a node's replicas aside](rot-in-a-last-entry-sets-all-replicas-aside.md)
- [One flipped bit in a temporary file reached all three replicas](rot-in-a-temporary-file-changes-all-replicas.md)
- [One bad page in each replica stopped a database, though every page was sound on two disks](rot-in-three-different-pages-stops-a-database.md)
- [One bad file in the spool cost the backup sound changes](rotten-spool-file-destroys-a-sound-pack.md)
- [A row that broke an older `CHECK` already took no `UPDATE` of its other columns](row-that-breaks-its-check-takes-no-update.md)
- [Rows committed behind a BEGIN whose text was never stored](rows-behind-an-unstored-begin-commit.md)
- [A salvage lacked acknowledged writes that two disks held between them](salvage-lacks-a-split-write.md)
- [A salvage chose an abandoned history, a deleted database or a stale copy, and exited 0](salvage-prefers-a-history-that-was-given-up.md)
- [A transaction on a stream that closes was acknowledged, and rolled back](script-without-commit-is-acknowledged-and-lost.md)
- [A script that was started over during a failover left its stream refusing](serverless-start-over-is-refused-for-good.md)
- [The shell's next transaction joined one whose COMMIT had not run](shell-joins-a-transaction-whose-commit-never-ran.md)
- [At a terminal without a width, the shell dropped part of a paste](shell-without-a-width-drops-pasted-lines.md)
- [The simulation of the control plane hung now and then](simulation-hangs-on-a-mutex.md)
- [One follower behind a slow link had its database's writes refused](slow-follower-has-writes-refused.md)
- [Slow downloads of large rows got a node killed](slow-readers-of-large-rows-kill-a-node.md)
- [A few slow, small messages made a node drop other tenants' results](slow-small-messages-drop-neighbours-results.md)
- [Long writes that shared a CPU all ran out of time](slow-writes-at-once-all-time-out.md)
- [A small log filled up for good with its replicas' own records](small-log-is-full-for-good.md)
- [A small write waited for the long one behind it](small-write-waits-for-the-long-one-behind-it.md)
- [`PRAGMA max_page_count` showed no limit on a snapshot](snapshot-shows-no-size-limit.md)
- [Behind `deploy/haproxy.cfg`, a WebSocket to a silent machine hung for ten minutes](socket-hangs-ten-minutes-behind-haproxy.md)
- [With two sound replicas running, only a rescue ended an outage](sound-majority-needs-accept-data-loss.md)
- [Damage that only the spare connection met was reported to the client](spare-connection-reports-damage-to-the-client.md)
- [The log's spare files kept a full disk from taking any write](spare-log-files-keep-a-full-disk-from-writes.md)
- [A split of the directory lost usage after a clock had been ahead](split-after-a-fast-clock-loses-usage.md)
- [Each restart during an outage gave the spool another eighth of the disk](spool-grows-with-each-restart.md)
- [A failed sync in the backup's spool did not reach the node](spool-hides-a-failed-sync.md)
- [`flotilla sql --all` failed for a result over 32 MiB](sql-all-has-no-cursor.md)
- [After a failed large write, a database could pass its size limit](staged-pages-raise-the-size-limit.md)
- [A large write ended snapshots before it had committed](staging-ends-reports.md)
- [`backup start` at the URL that the status prints hid the backup from every recovery](start-at-the-printed-url-hides-the-archive.md)
- [A stop that had many files to read took minutes, though they were tiny](stop-after-an-upgrade-takes-minutes.md)
- [A stop exited 0 beside a file that it had found damaged](stop-exits-0-beside-a-file-it-found-damaged.md)
- [A stop exited 0 beside an older `NAME.db` that was put back without its folder](stop-exits-0-beside-an-older-file-alone.md)
- [Stopping the backup left a new database unsaved](stop-leaves-a-new-database-unsaved.md)
- [A stop exited 0 if an idle `NAME.db` was overwritten while its node ran](stop-passes-over-a-dormant-file.md)
- [Stopping the backup with a full bucket and a dead leader deleted the unsaved history](stop-with-a-full-bucket-drops-the-spool.md)
- [A stop exited 0 beside an older `NAME.db` if its manifest had been touched too](touched-manifest-hides-an-older-file.md)
- [A stop exited 0 beside files that nobody had judged](stop-exits-0-beside-an-unjudged-file.md)
- [A healthy node's stop exited 75, for a write that came after its signal](stop-exits-75-for-a-write-after-its-signal.md)
- [A stop on a full disk never ended](stop-on-a-full-disk-never-ends.md)
- [Three ways in which a store was misread](store-is-misread.md)
- [A store that had hung since a node's start held its moves and repairs for over a minute](store-that-hangs-from-the-start-holds-moves.md)
- [A row was committed that broke its table's `CHECK`](stored-row-breaks-its-check.md)
- [A test of status failed once, since it counted a cell's databases by their leaders](test-counts-a-cell-by-its-leaders.md)
- [A test of backup failed now and then, on a folder that was being deleted](test-walks-a-folder-that-is-deleted.md)
- [Three databases could take all of a node's connections](three-databases-take-all-connections.md)
- [A rehearsal's token opened the real cluster](token-of-one-cluster-opens-another.md)
- [A broken download passed for damage if the second look broke too](twice-broken-download-passes-for-damage.md)
- [An undelete forgot a later suspension, spent keys and the last restore](undelete-forgets-what-came-after-its-state.md)
- [An undelete was refused for good while the nodes were still saving its last state](undelete-is-refused-while-its-copies-are-saved.md)
- [A database that was undeleted with `--migrate` could not be restored `--before-migration`](undeleted-canary-cannot-undo-its-migration.md)
- [The undo of a migration that a restore had run took back earlier ones too](undo-of-a-rerun-migration-goes-too-far.md)
- [An undo passed over the databases that had been rescued since their restore](undo-passes-over-rescued-databases.md)
- [A migration ran or skipped a foreign key's action without having asked for that](unmarked-file-of-another-tool-cascades.md)
- [A socket that did not read its cursor's answers got a node killed](unread-cursor-fetches-kill-a-node.md)
- [A bad sector in the log kept a node from starting](unreadable-log-sector-keeps-a-node-down.md)
- [An unusable certificate replaced a good one](unusable-certificate-replaces-a-good-one.md)
- [An index that the upgrade could not repair went on answering](upgrade-serves-an-index-that-it-cannot-repair.md)
- [Usage missed rows, and did not say so](usage-misses-committed-rows.md)
- [A database that was vacuumed under a lowered limit grew past it again](vacuumed-database-regrows-past-its-limit.md)
- [A value that spelled a shadow table was refused beside USING](value-beside-using-is-refused.md)
- [After a move between cells, a verification passed a database that could not be restored](verify-skips-the-former-cells-packs.md)
- [A browser's own repeat applied a write twice](web-client-applies-one-write-twice.md)
- [With all its databases busy, an overloaded node mostly collected garbage](wide-overload-ends-in-collecting-garbage.md)
- [The loss of a zone during a move stopped the databases that were moving](zone-loss-during-a-move-stops-databases.md)
- [A move waited for all its newcomers beside a voter whose disk hung](swap-waits-beside-a-hung-voter.md)
- [A move or a rebuild waited for ever for a node whose disk hung or had filled](move-waits-for-a-hung-or-full-node.md)
- [A busy database's history listed, for a moment, a gap that was none](history-lists-a-gap-that-is-none.md)
- [A restore's dry run understated what it would take back](restore-dry-run-understates-the-loss.md)
- [After a recovery, usage was zero and passed for complete](recovery-reports-zero-usage-as-complete.md)
- [Go repeated a write if a proxy wrongly said that it was not processed](go-repeats-what-a-proxy-calls-unprocessed.md)
- [After `executeMultiple()` had left foreign keys off, a later call could cascade](script-leaves-foreign-keys-off-for-no-later-call.md)
- [`last_insert_rowid()` was 0 just after an insert, and that 0 was stored](last-insert-rowid-stores-zero.md)
- [The serverless client's `compat` API swapped named arguments, and its `migrate()` emptied children](compat-api-swaps-arguments-and-empties-children.md)
- [On disks below their reserve, a kill or heavy writes left gaps in the backup](full-disks-and-a-kill-leave-a-gap.md)
- [Quick moves during an outage, and a leader's death, left a gap](quick-moves-during-an-outage-leave-a-gap.md)
- [The end of a listed history was refused while a leader took over](listed-state-is-refused-during-a-takeover.md)
- [On full disks, a replica that found no leader gave up what the backup lacked](full-disks-without-a-leader-leave-a-gap.md)
- [An undelete that was refused at first left its database alone](failed-undelete-forgets-a-past.md)
- [A creation could end after a deletion had found its name free](creation-ends-after-its-name-was-found-free.md)

**Fixed in 0.1.0**

- [A restore to a time lacked a write that had been acknowledged before it](write-dated-after-its-answer.md)
- [Kills left gaps in the backup beside a sound bucket](backup-gaps-beside-a-sound-bucket.md)
- [Spooled rows expired before their commit](spooled-rows-expire-before-their-commit.md)
- [A part of the directory set replicas aside, though no disk was lost](growing-group-sets-a-replica-aside.md)
- [Leaders stayed uneven after the load had evened out](leaders-stay-uneven.md)
- [A connection that its client had reset killed the node](reset-connection-kills-its-node.md)
- [Usage missed calls at a change of leader, a move or a removal](usage-misses-calls.md)
- [A cancelled call ran again at the next leader](cancelled-call-runs-again.md)
- [A full disk ends reports of a large database whose replica has moved or been replaced](full-disk-ends-snapshots-of-a-large-removed-replica.md)
- [A read with one slow function holds up its database's writes for 30 s](slow-function-holds-up-writers.md)
- [A short read that is starved waits a minute, and is then told to do less](starved-read-is-called-too-long.md)
- [An open read-only transaction keeps a deleted database's space for half a minute](transaction-keeps-a-deleted-databases-space.md)
- [A founder that was made late was left out, though its database had no majority without it](late-founder-stays-absent.md)
- [A rescue gave up on a node that was about to join](rescue-gives-up-on-a-joining-node.md)
- [A snapshot that was found to be old was admitted once its only witness had been restored](retired-snapshot-returns.md)
- [A leader whose file has rotted keeps its database down, though the other two could go on](damaged-leader-stands-in-the-way.md)
- [A replica that missed a little never catches up, if its disk cannot hold the database twice](replica-needs-room-for-a-second-copy.md)
- [Evening out the leaders ended an open transaction](balancing-ends-a-transaction.md)
- [A stop exited 0 on the goodbyes of nodes that had started again](goodbyes-outlive-a-restart.md)
- [A node that restarted alone served a token that was revoked while it was down](lone-node-serves-a-revoked-token.md)
- [A node that was cut off exits 0 with files that lack writes](cut-off-node-stops-with-an-old-file.md)
- [A clock that was ahead makes later revocations refuse new tokens](fast-clocks-push-revocations-ahead.md)
- [If every founder starts without its volume, they found a new and empty cluster](founders-without-volumes.md)
- [With one node dead, a disk that had no free block makes restarted nodes wait](full-disk-leaves-no-witness.md)
- [With one node dead, the last of the others to stop waits for it](last-node-to-stop-waits-for-a-dead-one.md)
- [A write that is repeated very late is applied again](late-repeat-is-applied-again.md)
- [A restored node ends the fence around nodes that were named as lost](restored-keeper-ends-a-fence.md)
- [Bulk work that begins at once has small writes refused for some seconds](bulk-work-that-begins-at-once.md)
- [Bulk writers that read, or have waited, pass for small ones](bulk-writers-escape-their-line.md)
- [With full logs on disks without a free block, a deletion makes no room](full-log-keeps-a-deletion-from-making-room.md)
- [A log that can be neither checkpointed nor spilled grows past its limit](log-that-cannot-be-freed-keeps-growing.md)
- [Nodes that a rescue named as lost can still acknowledge writes](lost-nodes-that-still-run.md)
- [Text just below the smallest integer can leave an index on an expression behind](number-below-all-integers-leaves-its-index.md)
- [After a rescue of the directory, a deleted database may return](rescued-directory-forgets.md)
- [A restored volume that is away during a rescue can undo a revocation for a moment](restored-volume-is-away-during-a-rescue.md)
- [A restored volume that looks just like a restart is believed](restored-volume-looks-like-a-restart.md)
- [After the end of a wait, a deleted database can take its name from a later one that has lost its majority](revived-database-ousts-a-lone-successor.md)
- [After a rescue that ends a wait, a deleted database can serve for some seconds](revived-database-serves-for-some-seconds.md)
- [A write that is running outlasts a revocation by a rescue](running-write-outlasts-a-rescues-revocation.md)
- [After an old disk has been believed, the last copy of a lost write can be overwritten](some-forks-go-unnoticed.md)
- [Stock SQLite finds rows missing from an index on JSONB of an edited text](stock-sqlite-disagrees-with-an-index-on-edited-json.md)
- [A token that is dated beyond any time that the cluster knows outlives a revocation](token-dated-beyond-the-cluster.md)
- [A database that was deleted without its replicas can return after 100,000 more deletions](very-old-deletion-is-forgotten.md)
- [The log of a node that waits for a witness grows past its limit if an entry in it has rotted](waiting-node-outgrows-a-rotted-log.md)
- [A transaction whose repeated COMMIT was told NOT_APPLIED can appear after a rescue](wrong15-repeated-commit-and-rescue.md)
- ["Healthy" beside a failed migration or a cell in one zone, and a silent cell counted as nothing](healthy-beside-trouble.md)
- [A cluster that had just said it was ready stopped when one node paused](new-cluster-depends-on-one-keeper.md)
- [One start in forty touched 1.5 GB](a-start-touches-its-whole-heap.md)
- [A node died or stalled with the reader of its log](node-depends-on-its-logs-reader.md)
- [Tokens travelled unencrypted by default](tokens-travel-in-the-clear.md)

**Fixed: lost data**

- [A node on an old disk voted if its witnesses were away](loss1-old-disk-votes-without-a-witness.md)
- [An empty directory passed for the witness of an old disk](loss2-empty-directory-passed-for-a-witness.md)
- [An old disk voted though all its witnesses answered](loss3-witness-forgets-the-last-write.md)
- [A majority was stuck for good behind a replica that had no usable file](loss4-stuck-behind-a-replica-without-a-file.md)
- [A replica with an unusable file gave up entries that only one other disk had](loss5-entries-given-up-too-early.md)
- [A migration emptied a child table in every database](loss6-migration-drop-cascades.md)
- [A full-text index was committed corrupt after a statement ran out of memory](loss7-fts5-after-out-of-memory.md)
- [An unclosed bracket in ALTER COLUMN dropped the next column](loss8-alter-column-drops-a-column.md)
- [Rot in idle replicas went unseen until no copy was left](loss9-idle-rot.md)
- [A confirmed size limit was undone by an earlier attempt that arrived late](loss10-size-limit-undone.md)
- [A rescue could choose only a deleted database, and not the live one of its name](loss11-rescue-prefers-the-deleted-namesake.md)
- [After a rescue of the directory, an imported database's name was given to a new one](loss12-imported-name-given-away.md)
- [Without TLS, a bit that flipped between nodes was committed or exported](loss13-flipped-bit-between-nodes.md)
- [Founders of a new cluster joined another one](loss14-founders-join-a-strange-cluster.md)
- [A database's only voter was rolled back in silence](loss15-sole-voter-is-rolled-back.md)

**Fixed: wrong answers**

- [A repeated COMMIT succeeded for a write that was never applied](wrong1-repeated-commit-on-a-snapshot.md)
- [The advice to send COMMIT again could commit half a transaction](wrong2-lone-commit-after-a-lost-call.md)
- [Rows came under the column names of a schema that was rolled back](wrong3-stale-column-names.md)
- [A named ROLLBACK was taken for something else](wrong4-named-rollback.md)
- [ALTER COLUMN committed rows that break other constraints](wrong5-alter-column-breaks-constraints.md)
- [A node's shortage of memory was called the statement's error, and recorded under its key](wrong6-shortage-called-the-statements-error.md)
- [The cluster's own export could not be imported](wrong7-own-export-is-refused.md)
- [A paused migration was said to have changed nothing, though a database took it](wrong8-paused-migration-changed-a-database.md)
- [`migrate` exited 0 while rescued databases lacked the file](wrong9-migration-misses-rescued-databases.md)
- [The deletion that deleted a database answered 404, and two could both succeed](wrong10-deletion-answers-404.md)
- [Salvage called a rolled-back log sound](wrong11-salvage-trusts-an-old-log.md)
- [With a cell silent, the metric said healthy for three minutes](wrong12-silent-cell-under-healthy.md)
- [After a clean stop of a whole cluster, some files lacked acknowledged writes](wrong13-clean-stop-leaves-writes-out.md)
- [A stop that `--stop-timeout` cut short exited 0](wrong14-stop-cut-short-exits-0.md)
- [A write that was told NOT_APPLIED could appear after a rescue](wrong15-refused-write-after-a-rescue.md)
- [A read-only transaction missed a write that was acknowledged before its first statement](wrong16-snapshot-taken-at-begin.md)
- [A request was carried out after its deadline, if the clock was set back](wrong17-deadline-with-a-clock-set-back.md)
- [Once migrations added up to 32 MiB, new databases got no schema](wrong18-long-history-of-migrations.md)

**Fixed: tokens that worked when they should not**

- [The repeat of an interrupted revocation was told that it was done](access1-repeated-revocation.md)
- [With clocks that were behind, a revocation revoked nothing](access2-revocation-with-slow-clocks.md)
- [A revoked token read on in its transaction, at a deposed leader](access3-revoked-token-reads-in-its-transaction.md)
- [A revoked token held all of a node's connections, and memory with each](access4-dead-token-holds-sockets.md)

**Fixed: crashes**

- [Many large writes at once could kill a node](crash1-large-writes-at-once.md)
- [Two statements crashed one leader after another](crash2-panic-in-a-call.md)
- [A stranger with no token could take all of a node's memory](crash3-strangers-take-memory.md)
- [A plain build crashed on one CREATE VIRTUAL TABLE](crash4-plain-build-mixes-two-sqlites.md)
- [One tenant could exhaust a node's memory in five ways that no limit counted](crash5-one-tenant-exhausts-memory.md)
- [One tenant's open read transactions can kill a node](crash6-snapshots-keep-memory.md)
- [One erased sector kept a node from starting](crash7-erased-sector.md)
- [A follower whose disk hung kept a message for each read](crash8-answers-pile-up-behind-a-hung-disk.md)
- [Requests about migrations panicked on a node that was still joining](crash9-requests-to-a-node-that-is-joining.md)
- [One migration killed a node that led 2,000 databases](crash10-entries-of-open-databases.md)
- [A node kept up to 4 MiB for each peer that had ever been removed](crash11-buffers-of-removed-peers.md)

**Fixed: one tenant stopping others**

- [One slow SQL function could stop its database for hours](tenant1-function-cannot-be-stopped.md)
- [Reads that were stuck inside a function took a node's CPU at normal priority](tenant2-stuck-reads-take-the-cpu.md)
- [A megabyte of stored semicolons was scanned for every step](tenant3-stored-sql-escapes-the-clock.md)
- [Open read transactions can fill a node's disk](tenant4-snapshots-keep-hot-files.md)
- [Large sorts can fill a node's disk](tenant5-sorts-fill-the-disk.md)
- [One tenant's read transactions can stop the export and repair of others](tenant6-snapshots-share-one-budget.md)
- [One tenant's idle reads took the memory that all connections share](tenant7-idle-reads-take-sqlites-memory.md)
- [Large results delayed or dropped everybody's answers](tenant8-large-results-block-replies.md)
- [A crafted import could hold a CPU and its name long after its time limit](tenant9-import-outlasts-its-limit.md)

**Fixed: hangs**

- [On XFS, a database larger than the free space stopped every write](hang1-allocation-on-xfs.md)
- [A checkpoint that had no room was tried in the same way for ever, and held the log](hang2-checkpoint-without-room.md)
- [A node with a slightly slow disk is given more load](hang3-balancer-loads-the-slow-node.md)
- [When all disks are too slow, leaders go round and round](hang4-leaders-go-round-slow-disks.md)
- [A disk that is far too slow for its load comes to stop nearly all writes](hang5-slow-disk-stops-all-writes.md)
- [A database that is written faster than it can be copied is never rebuilt](hang6-rebuild-outrun-by-writes.md)
- [Behind a slow link, a rebuild never ended](hang7-rebuild-on-a-slow-link.md)
- [A quiet leader whose disk hung kept its databases](hang8-quiet-leader-with-a-hung-disk.md)
- [One hung disk and one full disk stopped even reads](hang9-hung-disk-beside-a-full-one.md)
- [After a pause during a join, status stayed at risk and a drain never ended](hang10-deposed-leader-asks-itself.md)
- [A paused peer held a transfer, and with it a node's stop, for ever](hang11-paused-peer-in-a-transfer.md)
- [One stale DNS answer broke administration for good](hang12-stale-dns-answer.md)
- [Nodes that had all moved never met, if the network came up late](hang13-nodes-that-all-moved.md)
- [Damage to the logs of two nodes stopped databases that it did not touch](hang14-log-damage-retires-the-node.md)
- [Two voters that were to leave handed the leadership to each other at every tick](hang15-leadership-goes-round.md)
- [A sleeping leader never told its follower of a late commit](hang16-late-commit-not-told.md)
- [One cut link blocked export, revoke and delete](hang17-cut-link-blocks-administration.md)
- [`db create` waited up to a minute while another cell was down](hang18-create-waits-for-another-cell.md)
- [After a power loss, writes end as unknown where a refusal would do](hang19-calls-wait-for-replay.md)

**Fixed: documents that said what was not so**

- [A read could wait for another stream's statement](promise1-reads-wait-for-a-statement.md)
- [EXPLAIN of a write rolled back a transaction that had written to an R-tree](promise2-explain-interrupts-transaction.md)
- [The Dockerfile's build failed for want of sqlite3.h](promise3-dockerfile-lacks-headers.md)
- [A follower's refusal ended a report that the leader could have run](promise4-followers-refusal-ends-a-report.md)
- [The systemd unit started without its volume, and a lost cell does not always return as it was](promise4-unit-starts-without-its-mount.md)

**Fixed: found while those were being fixed**

- [After a `ROLLBACK` in doubt, the rest of the next transaction committed by itself](abandoned-mark-frees-the-next-transaction.md)
- [ADD COLUMN took a definition that VACUUM could not make again](added-column-breaks-vacuum.md)
- [An administrator's open transaction could go on reading a deleted database](administrator-reads-a-deleted-database.md)
- [A migration's ALTER COLUMN checked foreign keys that its file had turned off](alter-column-ignores-foreign-keys-off.md)
- [ALTER COLUMN left a contentless full-text index with the old words](alter-column-leaves-a-contentless-index-behind.md)
- [The benchmark's audit fails a sound database whose query ran out of time](audit-gives-up-on-a-slow-query.md)
- [One byte that is not UTF-8 stopped migrations, the shell's `.schema`, and `EXPLAIN`](bad-text-stops-more-than-queries.md)
- [Among slow disks, the balancer swamps the one that has just caught up](balancer-swamps-a-disk-that-caught-up.md)
- [After a `ROLLBACK` in doubt, half of an atomic batch was committed](batch-loses-its-begin.md)
- [A blank machine that joined under a removed node's name was taken for that node](blank-machine-is-taken-for-the-removed-node.md)
- [A brief refusal ends a socket's stream, with an unknown outcome](brief-refusal-ends-a-stream.md)
- [Many databases' large writes have another's small ones refused](bulk-writes-crowd-out-small-ones.md)
- [A busy node refuses a large call with an HTTP error, which a client leaves its transaction for](busy-node-refuses-without-the-baton.md)
- [A node that had been confirmed waited again for a longer log](confirmed-node-waits-again.md)
- [Waiting transactions keep long names, in no account](connections-keep-long-names.md)
- [One token's connections kill a node](connections-with-a-token-kill-a-node.md)
- [A container that could not mark a failed sync started its node again](container-restarts-after-an-unmarked-failed-sync.md)
- [Two seeds of the control plane's simulation failed through its model](control-plane-model-false-alarms.md)
- [After a crash of all nodes with clocks behind, a revoked token worked](crash-forgets-the-time.md)
- [Each crash in a row put a node's time another 10 s ahead](crashes-add-up-to-a-later-time.md)
- [No index could be made on a large table with many STORED columns from JSONB](create-index-computes-all-stored-jsonb.md)
- [In a cell of three, the two ends of a cut link created no database](creation-across-a-cut-link.md)
- [A socket's cursor takes many times what it is counted for](cursors-take-more-than-they-count-for.md)
- [A running node behind one cut link was removed as dead](cut-link-passes-for-a-dead-node.md)
- [A node with a damaged replica could crash as it started](damaged-replica-crashes-the-start.md)
- [Large calls with many arguments kill a node](decoded-calls-are-in-no-account.md)
- [Survivors forgot the deletions of their last second, and a rescue revived those databases](deletion-forgotten-in-a-power-cut.md)
- [A node with a full disk forgot deletions, and a rescue revived those databases](deletion-forgotten-on-a-full-disk.md)
- [A deposed leader called a good token revoked](deposed-leader-refuses-a-good-token.md)
- [A database without a majority was described as having a leader](described-leader-has-no-majority.md)
- [A node that was drained at once lost its last requests](drained-node-falls-silent.md)
- [DROP TABLE changed another table's rows in spite of its guard](drop-table-reaches-others-by-a-detour.md)
- [A dry run passed an ALTER COLUMN that the real run refused](dry-run-skips-alter-columns-check.md)
- [On a WebSocket, a transaction committed without a statement that had met an expired token](expired-token-leaves-a-gap.md)
- [After an export, a full disk still ended reports and read-only transactions](export-ends-snapshots-on-a-full-disk.md)
- [Clearing up after a failed sync could hide it](failed-sync-hidden-by-clean-up.md)
- [A failed sync of the recorded time did not end the node](failed-sync-of-the-time-is-ignored.md)
- [After a rescue of the directory, a database that had a majority got 404](false-404-after-a-rescue.md)
- [After a shard had dropped rows of freed names, the first creation of a new name got 409](false-409-for-a-new-name.md)
- [A transaction misses a revocation by a rescue that comes during its call](floor-that-rises-during-a-call.md)
- [A follower that had skipped into a large write was sent a file that it could not use, for ever](follower-skips-into-a-unit.md)
- [Of two followers without room, only the one that could not skip was asked to](follower-that-cannot-skip-is-the-only-one-asked.md)
- [The last copy of a lost write was overwritten unless the old disk owned up](fork-unnoticed-without-the-old-disks-word.md)
- [Replicas whose committed histories differed were not noticed](forked-histories-go-unnoticed.md)
- [A founding that was cut short never ended](founding-waits-for-witnesses.md)
- [A full-text table with `secure-delete` went on finding deleted rows](fts5-secure-delete-keeps-rows.md)
- [A full disk ends reports whose replica has moved or been replaced](full-disk-ends-snapshots-of-a-removed-replica.md)
- [A full disk ends reports and read-only transactions](full-disk-ends-snapshots.md)
- [A node whose log was full at a power loss waited for a dead one](full-log-leaves-no-witness.md)
- [A full response refused its batch's `ROLLBACK`, and later writes were lost](full-response-refuses-its-rollback.md)
- [With the Go driver, the rest of a transaction committed by itself](go-driver-commits-the-rest.md)
- [With the Go driver, the rest of a transaction committed by itself after a text with a `COMMIT`](go-text-with-a-commit-frees-its-transaction.md)
- [A good token commits what a revoked one has written](good-token-commits-a-revoked-write.md)
- [After half a surrogate pair, the rest of a transaction committed by itself](half-a-pair-ends-a-transaction-unseen.md)
- [A rescue that was held up gave up nodes that had returned](held-up-rescue-gives-up-running-nodes.md)
- [Idle connections shut newcomers out](idle-connections-shut-newcomers-out.md)
- [An import gave up on an index that was very slow to check](import-gives-up-on-slow-expressions.md)
- [An import did not check an index whose name the schema spells in two cases](import-misses-an-index-named-in-another-case.md)
- [An import missed damage in some full-text tables](import-misses-damage-in-some-full-text-tables.md)
- [An import did not notice damage under some indexes](import-misses-damage-in-some-indexes.md)
- [An import refused, or kept, index entries that another SQLite had computed otherwise](import-of-another-sqlites-index.md)
- [An import took a file whose virtual table was too damaged to open](import-takes-a-virtual-table-that-does-not-open.md)
- [An index on a STORED column that another SQLite computed lost rows](imported-stored-column-drifts.md)
- [An UPDATE left the index on a STORED column behind](index-on-a-stored-column-falls-behind.md)
- [An index on `jsonb_extract()` of an object or an array missed rows](index-on-an-extracted-object.md)
- [An index on json_array(a) missed rows that came from json()](index-on-json-misses-rows.md)
- [An import of many databases that is interrupted can omit `OUTCOME_UNKNOWN`](interrupted-import-omits-outcome-unknown.md)
- [A rescue of the root that was cut short was never recorded](interrupted-rescue-of-the-root.md)
- [An index on `jsonb(a)` missed rows, and a `STORED` one kept an export from importing](jsonb-has-more-than-one-form.md)
- [The kernel keeps megabytes for each client that does not read](kernel-keeps-what-clients-do-not-read.md)
- [One tenant's large results can delay or drop another's large ones](large-messages-share-a-queue.md)
- [A write from the moment after a snapshot lost its last copy](last-write-of-a-fork-is-overwritten.md)
- [A rescue, a release, a withdrawal, a correction or a drain that came late undid a later change](late-calls-undo-later-ones.md)
- [A copy that took long to make outlived its database](late-copy-outlives-its-database.md)
- [A withdrawal that was late on its way from the client withdrew a correction](late-withdrawal-hits-a-correction.md)
- [A leader whose disk hangs on reads alone keeps its databases](leader-whose-reads-hang.md)
- [A migration that renamed a table under `legacy_alter_table` emptied another](legacy-rename-ignores-foreign-keys-off.md)
- [After a rescue of the directory, lists left a database out, and a migration was done without it](lists-omit-a-forgotten-database.md)
- [After a rescue of the root, a new migration could count as done without running](migration-ids-follow-the-clock.md)
- [A replica that moved still ended a read-only transaction whose files were closed](moved-replica-ends-a-snapshot-of-closed-files.md)
- [A replica that moved still ended a read-only transaction that began after a write](moved-replica-ends-an-unread-snapshot.md)
- [A replica that moved, or caught up by a copy, ended its reports and read-only transactions](moved-replica-ends-its-snapshots.md)
- [After a failed call, `@tursodatabase/serverless` ran the rest of a transaction outside it](serverless-client-leaves-its-transaction.md)
- [The native client showed no code for a cursor that failed as a whole](native-client-loses-the-code.md)
- [A neighbour's read-only transactions ended those of a small database](neighbours-files-end-small-snapshots.md)
- [On a full disk, a neighbour's large snapshot ended a small one](neighbours-files-in-memory-end-snapshots.md)
- [A new database had no schema while the root's cell was down](new-database-lacks-migrations.md)
- [For a second after a change of leader, status could say "Healthy" too early](new-leader-trusts-a-follower.md)
- [A new voter could lack entries that another replica had given up](new-voter-lacks-what-was-given-up.md)
- [The documented upgrade did not work from 31ebb87](no-way-to-upgrade.md)
- [A node that ran without its volume was called drained](node-without-its-volume-is-called-drained.md)
- [A virtual column that was NOT NULL read as NULL](not-null-column-reads-null.md)
- [An old disk that had served nothing cost another node its replica](old-disk-owns-up-to-nothing.md)
- [An old disk voted twice in one term](old-disk-voted-twice-in-a-term.md)
- [The databases' open files ignored the process's limit](open-files-ignore-the-limit.md)
- [A very large open transaction keeps other databases' large writes out](open-transaction-keeps-large-writes-out.md)
- [Many open transactions could kill a node](open-transactions-keep-memory.md)
- [An overloaded node fell silent after a collection, and lost all its leaders](overtakers-follow-a-collection.md)
- [On a slow node, every read overtakes](overtakers-swamp-a-slow-node.md)
- [A panic in a turn's commit ended the process](panic-in-a-commit-ends-the-node.md)
- [A parked transaction keeps other databases' large reads out](parked-transaction-keeps-reads-out.md)
- [After a rescue, a purge leaves a database one file, which may have rotted unseen](purge-trusts-a-rescued-replica.md)
- [A disk quota that was used up ended the node](quota-ends-the-node.md)
- [Behind a very slow link, a rebuild never ends](rebuild-on-a-very-slow-link.md)
- [After a slow disk has recovered, checkpoints keep their lowest pace](recovered-disk-keeps-its-lowest-pace.md)
- [A store that had refused and then fell silent was `failing` or `behind` by chance](refusal-outlasts-a-silent-store.md)
- [A rescue that was refused had an old disk believed](refused-rescue-ends-a-wait.md)
- [After a refused `ROLLBACK`, a connection failed every statement for good](refused-rollback-leaves-a-stream-stuck.md)
- [Refusing a call that was full of colons took five seconds of CPU](refusing-colons-takes-seconds.md)
- [After a `ROLLBACK` in doubt, `RELEASE` denied a transaction that had committed](release-forgets-a-commit-in-doubt.md)
- [In Hrana 2, a transaction that `RELEASE` had committed was said to be rolled back](released-transaction-is-denied.md)
- [A remembered deletion revoked the tokens of the name's next database](remembered-deletion-revokes-the-next-database.md)
- [The only replica with a database's last writes could be removed or purged](removal-trusts-a-damaged-majority.md)
- [A removal or a purge left the last writes on one replica, whose file had rotted unseen](removal-trusts-a-lagging-majority.md)
- [Beside a damaged replica, a removal or a purge leaves a database one file, which may have rotted unseen](removal-trusts-one-sound-file.md)
- [A removed machine that starts out of reach acts as a member for a moment](removed-machine-is-a-member-for-a-moment.md)
- [A removed machine overwrote the topology with its old one](removed-machine-overwrites-the-topology.md)
- [A removed machine took its name back from the node that had been given it](removed-machine-takes-its-name-back.md)
- [A removed node that held only set-aside copies exited 0](removed-node-hides-its-copies.md)
- [RENAME COLUMN made a column that was computed from itself](renamed-column-is-computed-from-itself.md)
- [A full-text table that was renamed to one of its columns was lost, and its export refused](renamed-full-text-table-does-not-open.md)
- [A repeated pull could stall a replica's recovery for good](repeated-pull-stalls-a-recovery.md)
- [The repeat that finished a rescue of the root said that it was refused](repeated-rescue-of-the-root-is-refused.md)
- [Repeats of a call that overtook together left snapshots open for ever](repeats-that-overtake-leak-snapshots.md)
- [Repeats of a keyed call with a large result kill a node](repeats-wait-for-their-commit-in-no-account.md)
- [A replica that its group had replaced was shown as a follower](replaced-replica-is-shown-as-a-follower.md)
- [A rescue of everything exited 0 beside a database without a majority](rescue-of-all-misses-a-forgotten-database.md)
- [A rescue of the root that had worked was reported as unknown, and its repeat refused](rescue-overtakes-a-joining-node.md)
- [A rescue passed over a database whose leader was damaged, and exited 0](rescue-passes-over-a-damaged-leader.md)
- [A rescue revived deleted databases while the node that remembered their deletion was down](rescue-skips-a-silent-witness.md)
- [A rescue that lets a restored node go on could undo a revocation](rescue-that-ends-a-wait-undoes-revocations.md)
- [A node could not restart on a disk with no free block](restart-with-no-free-block.md)
- [A restarted leader exited 0 without a write that it had acknowledged](restarted-leader-exits-0.md)
- [A restored node that was down during a rescue could undo a revocation for a moment](restored-node-is-down-during-a-rescue.md)
- [The results of running calls could kill a node](results-of-running-calls.md)
- [Results that wait for a slow commit are in no account](results-wait-for-their-commit-in-no-account.md)
- [After the end of a wait, a deleted database could take its name back from a later one](revived-database-ousts-its-successor.md)
- [A revoked token keeps its connections with OPTIONS *](revoked-token-keeps-its-connections.md)
- [In a transaction that has ended, what follows a ROLLBACK succeeds without running](rollback-hides-a-second-statement.md)
- [Two stock clients reported a refusal for a transaction that had committed](rollback-masks-a-commit.md)
- [Salvage left out a rescued database, for a deletion that only the lost nodes knew](salvage-believes-a-lost-deletion.md)
- [Salvage left out the last write of a replica that had given up its file](salvage-of-a-forgone-file.md)
- [Salvage left out the last write of a replica whose file had rotted](salvage-omits-a-damaged-replicas-last-write.md)
- [Salvage passed over a damaged replica whose log had replaced the bad page](salvage-passes-over-a-healed-copy.md)
- [Salvage took the first file of a failed creation for a database](salvage-takes-a-failed-creation.md)
- [Salvage took a half-received file for a database](salvage-takes-a-half-received-file.md)
- [A read-only token kills a node with savepoints on a socket](savepoints-fill-a-sockets-batons.md)
- [A second hello kills an insecure node](second-hello-kills-an-insecure-node.md)
- [A second rescue of the root that was cut short was never recorded](second-rescue-of-the-root-goes-unrecorded.md)
- [A command that gets two signals ends without a word, though its write is applied](second-signal-says-nothing.md)
- [A test of a shard's rescue depended on where databases were placed](shard-rescue-test-depends-on-placement.md)
- [Filling several shares of memory at once kills a node](shares-of-memory-exceed-the-node.md)
- [The shell committed a transaction without a statement that it had not sent](shell-commits-without-a-withheld-statement.md)
- [The shell and the console forgot that a transaction might have committed](shell-forgets-a-commit-in-doubt.md)
- [A node whose removal a rescue had undone stayed silent for ever](silent-node-misses-a-rescue.md)
- [The simulator excused faults that hid losses, and raised false alarms](simulator-excuses-and-false-alarms.md)
- [The simulator did not expect a write that committed after its last restart](simulator-misses-a-last-write.md)
- [The simulator took a write for lost that was in one disk's file and another's log](simulator-misses-a-split-write.md)
- [The simulator took a file of hashes for the last of a replica](simulator-takes-hashes-for-a-copy.md)
- [The simulator wanted a warning before the failed call had returned](simulator-wants-a-warning-too-soon.md)
- [A follower gave up its file although an absent replica had none](skip-leaves-one-file.md)
- [A follower that gave up its file for room could leave only one that was of use](skip-leaves-one-usable-file.md)
- [A call that queues for a slow disk is refused only after a second](slow-disk-refuses-after-a-second.md)
- [One follower behind a slow link stopped all writes after a large one](slow-follower-stops-small-writes.md)
- [A node with a slow disk hands all its leaders to disks that are just as slow](slow-leader-swamps-equal-disks.md)
- [A split of a shard that took over a minute began again for ever](slow-split-starts-over.md)
- [Small writes are rationed for what bulk work has done](small-writes-are-rationed-for-bulk-work.md)
- [A WebSocket denied a transaction that had committed](socket-forgets-a-commit-in-doubt.md)
- [Over a WebSocket, long SQL that is not ASCII failed with `SQL_NOT_FOUND`](socket-store-too-small.md)
- [A healthy cluster spilled acknowledged writes, and its log passed the limit](sound-followers-spill.md)
- [A stop that had left nothing out exited 75](sound-stop-exits-75.md)
- [A stalled split stopped migrations, hints and janitors for the names that were not moving](stalled-split-stops-the-other-half.md)
- [A removal or rescue during an ordinary restart could revoke all tokens](starting-node-passes-for-a-waiting-one.md)
- [A node that was stopped just after its start exited 0 without a write that it had acknowledged](stop-before-admission-exits-0.md)
- [Beside a rotted replica, a follower exited 0 without a write that it had helped to acknowledge](stop-beside-a-rotted-replica-exits-0.md)
- [A follower whose peers had died exited 0 with files that lacked writes](stop-beside-dead-peers-exits-0.md)
- [A cluster that stops while replicas move can exit 0 and leave an old file behind](stop-during-a-move-leaves-an-old-file.md)
- [A stop exited 0 beside a file that had gone out of use](stop-exits-0-beside-a-file-out-of-use.md)
- [A stop exited 75 for a deleted database, or for an election that nobody held](stop-waits-for-a-deleted-database.md)
- [A stop with no client waited for its own background calls](stop-waits-for-its-own-upkeep.md)
- [A node that knew it was behind exited 0 with old files](stop-while-catching-up-exits-0.md)
- [After a `ROLLBACK` in doubt, stored SQL got `TRANSACTION_COMMITTED` for good](stored-sql-stays-in-an-abandoned-transaction.md)
- [After an outage, a connection said `TRANSACTION_COMMITTED` of transactions that never ran](stream-stays-in-an-ended-transaction.md)
- [An index was refused for a string that spelt the name of a JSONB column](string-is-taken-for-a-jsonb-column.md)
- [Text that is not UTF-8 was changed without a word](text-that-is-not-utf8-is-changed.md)
- [A time limit that a call had spent waiting was recorded under its key](time-limit-of-a-busy-node-is-recorded.md)
- [A surviving tombstone revoked the tokens of the name's next database](tombstone-revokes-the-next-database.md)
- [An open transaction keeps most of what a busy node lends](transaction-keeps-a-busy-nodes-loans.md)
- [Several open transactions kept most of what a busy node lends](transactions-keep-a-busy-nodes-loans-together.md)
- [With all disks full, a database could be neither read nor deleted, for good](two-followers-without-room.md)
- [Two writers shared the temporary file of `cluster.json`](two-writers-of-the-record.md)
- [Undoing a migration gave a database the export of an earlier one of its name](undo-restores-a-namesake.md)
- [Undoing a migration brought back a database that had been deleted meanwhile](undo-revives-a-deleted-database.md)
- [One tenant kills a node by not reading its refusals](unread-refusals-kill-a-node.md)
- [No rescue ended a wait of the root while its last rescue was unrecorded](unrecorded-rescue-keeps-a-wait.md)
- [A restarted replica can wait unseen for a longer log whose node cannot win](unseen-wait-for-a-longer-log.md)
- [On a slow disk, urgent checkpoints get a tenth of it](urgent-checkpoints-starve.md)
- [The log of a node that waited for a witness grew past its limit](waiting-node-outgrows-its-log.md)
- [A witness that had lost its log vouched for an old disk](witness-without-its-log-vouched.md)
- [A write was proposed on the room of a follower that could not catch up](write-proposed-on-useless-room.md)
- [On XFS, a copy on its way in took space that was promised to others](xfs-takes-promised-space.md)
- [A node passed for drained while a replica was on its way to it](drained-node-receives-a-replica.md)
- [Beside a heavy load the backup called itself behind](busy-backup-seems-behind.md)
