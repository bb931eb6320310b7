# A mistaken confirmation can undo a revocation

Status: open

**Found by.** It was a known issue.

**How it shows.** Behind a cut, `node confirm` vouches for a disk that was restored from before a revocation, and all other nodes there had missed it. The token works until the cut heals.

**Why nothing mends it.** Those disks are byte for byte those of a history without the revocation, and `node confirm` follows an ordinary power loss, which must end no token.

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
