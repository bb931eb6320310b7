# The repeat of an interrupted revocation was told that it was done

Status: fixed

**How it showed.** A client hung up during a revocation and repeated it with the same `cutoff`. It got 409, "have been revoked",
and the old token wrote for 10 s more.

**Cause.** The directory takes the new cut-off first and the database second. The second step was cancelled with the request, and
the repeat went by the directory alone.

**Fix.** Whoever finds the directory ahead of the database finishes the job: a revocation, also one that will be refused, and the making
of a token, which the unfinished revocation would otherwise have ended later. The 409 is sent only after running writes have ended, like a 200.
A caller that hangs up no longer stops a revocation halfway. A `cutoff` that the database has never reached is no longer told "have been revoked".

**Test.** `simulation.TestARepeatedRevocationFinishesTheFirst`, `TestATokenOutlivesARevocationThatCameBeforeIt` and
`TestARevocationDoesNotStopHalfwayWhenItsCallerLeaves`.

**Cost.** The 409 may wait for a running write, as the 200 does.

**Found by.** The search for bugs in 31ebb87.
