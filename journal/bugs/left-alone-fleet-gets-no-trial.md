# Databases that had been left alone got a migration without a trial

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** `flotilla migrate` left twelve imports alone and asked for `--applied-through`. With that flag and `--only`, a file that had run nowhere ran on all twelve.

**Cause.** A migration is released once no database is left to try, so that new ones get it. The adoption then retried all.

**Fix.** The command adopts those that `--only` names, or else five, and the rest only if none has failed. Other databases that have the file are no substitute: they may be new and empty (`sign-ups-cancel-a-left-alone-fleets-trial`, found by the tester of the fixes). To keep the migration unreleased would have served new databases without it.

**Test.** `cli.TestAFleetThatWasLeftAloneStillGetsItsTrial`.

**Cost.** None.
