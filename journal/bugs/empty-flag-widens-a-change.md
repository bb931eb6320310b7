# An empty flag made a purge or an undo take everything

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** With an unset variable, `set-aside purge --all --node "" --yes` purged on every node, and `db restore --all --before-migration "" --undo` took back every database's last restore.

**Cause.** An empty value passed for a flag that was left out.

**Fix.** Such flags are marked, and one check refuses them for every command. The others may still be empty, as scripts give `--token "$TOKEN"` to a cluster that needs none.

**Test.** `TestAnUnsetVariableDoesNotWidenAChange` in `cmd/flotilla`.

**Cost.** None.
