# A mistaken confirmation can undo a revocation

Status: open

**Found by.** It was a known issue.

**How it shows.** Behind a cut, `node confirm` vouches for a disk that was restored from before a revocation, and all other nodes there had missed it. The token works until the cut heals.

**With backup on** the archive has that revocation, since it succeeds only once it is saved. So a node now reads the archive's list of revoked ids at its start, every 2 s while it is out of touch, and once after that (`restore/revoked.go`).
It refuses those beside its own. They stay in memory and are dropped at a conflict, since they may be a clone's. That costs two requests each time.
It narrows the bug and does not close it: no call waits for the reading, or every token would depend on the bucket, and a cut may hide the bucket too.
`TestNodesThatAreCutOffLearnOfARevocationFromTheArchive` in `test/backup` shows the reading. The whole history was tried on real nodes with the other two killed, and did not get as far as the bug with either build:
the three that were left served nothing, though none said that it waited for a witness. That was not traced.

**Why nothing mends it without backup.** Those disks are byte for byte those of a history without the revocation, and `node confirm` follows an ordinary power loss, which must end no token.

**Three other ways are closed.**

- *A recovery* undid a revocation, suspension, hold or withdrawal that had succeeded with a warning. Each now answers `OUTCOME_UNKNOWN` until it is saved, and is in force meanwhile.
  A revocation whose `cutoff` has been passed, or a hold with an old id of a name that is held, succeeds once that is saved, since it may be such a repeat. With no archive to tell, it keeps its 409.
- *A rescue of `_root`* undid a revocation that only the lost nodes knew. It now ends every token that the cluster has made, unless it is given `--keep-tokens`.
  Tokens name their issuer, and the rescue adds that name to the revoked list, which every merge of two histories keeps. The cluster then signs under the next name.
  A time of issue would have depended on clocks, and a floor under the databases' epochs would have missed the scoped tokens.
- *A rescue from a restored disk* brought back a token that was made with the secret. Its revocation succeeds only at every node, so those stay if a replica of `_root` was in service on a disk that had passed its start.
  Otherwise they end. They are made without the cluster, and a time of issue would let a clock decide. So the rescue draws a name, which later ones must have as their issuer (`auth/signers.go`).
  It is random, since a counter would repeat after a rescue from a disk that is older than the last. The token that runs the rescue, or a later recovery, counts as that issuer's, or it would end halfway.
  The price is one more flag for `flotilla token --admin`, for good, also where the survivor had only restarted.

**Tests.** `simulation.TestARevocationOutlastsAMistakenConfirmation` is expected to fail. `security.TestARescueFromARestoredDiskRevivesNoTokenFromTheSecret`, `simulation.TestARescueOfTheRootEndsATokenWhoseRevocationOnlyTheLostKnew`, and `TestWhatTakesAccessAwaySucceedsOnlyOnceItIsSaved` in `test/backup`, pass.
