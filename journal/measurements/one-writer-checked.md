# The archive's one writer, checked

A model that had written none of [the rule](../decisions/one-live-writer.md) read it, and tried it on real nodes with versitygw. The verdicts are model-labelled. Each trial ran once unless it became a test.

## What broke

| Trial | Result | Now |
|---|---|---|
| A clone while the bucket refuses uploads | It was admitted, and erased a database of its running original | Mended |
| A copy from before `cluster upgrade`, started after it | It said `ok`, and never looked at the beat | Mended |
| A store that refuses to read a missing object (a unit test; the rest was read) | No first beat, so no erasure, no recovery, and no saving after a reboot | Mended |
| After `backup stop`, an unsaved revocation is repeated with its `cutoff` | 409, which the manual calls finished, with the archive unmarked | Mended |
| An unsaved hold is repeated with its id | 409 for ever | Mended |
| An unsaved `migrate --retire` is repeated | Exit 0, still unsaved | Mended |
| A revocation while packs are late, or uploads take 2 s | It never succeeded | Mended. At 4 s an upload, three repeats of each command still failed |
| A rescue from a restored disk, without a backup | A revoked token from the secret works again | [Open](../bugs/revocation-that-no-copy-has-is-undone.md) |

## What held

- A clone of three nodes that can reach its original exits. One that cannot erases nothing, saves no row, and ends in `conflict`.
- A clone of a paused original takes over, as the manual says. When the original wakes, it reports `conflict` at once, and the clone within about 20 s. The archive keeps the clone's row.
- After kills of each node under load, a restore, an undelete and a name that was used again, a rehearsal exits 0, with `--lost-at` and with `--at`.
- A root that is rescued from a stale disk after a reboot goes on saving, and a recovery then takes the new tokens and refuses the old.

Wrong clocks, a copy at the same path in another mount namespace, and cells without the root were only read. A cell that reboots while it is cut off from a live root saves nothing until it reaches that, since it cannot be told from a clone.

## Changed tests

| Test | Verdict |
|---|---|
| The idle clone's | Stricter: its original now runs beside it. The old history, with the original stopped, is the takeover that the manual states |
| `TestAFormerArchiveIsNamedUntil…`, replaced in `former_test.go` | Stricter: a failure for a warning, and each way out |
| `TestARevocationThatCannotBeSavedSaysSo`, and the hold in `warning_test.go` | As strict, under the accepted break |
| The closed bucket's and the deleted directory's | Stricter: expected failures became requirements |
| The simulated rescue's | Weaker by itself, since it asks whether the issuer has ended, and not whether a request is refused. `test/security/rescue_test.go` asks that of real nodes |
| The erasure's text | As strict |

Leaving a stopped cluster's last archive unmarked is sound: no revocation succeeds before the mark, and a planned move keeps its tokens. A hold or withdrawal while backup is off leaves no mark, and is lost like the writes of that time.
