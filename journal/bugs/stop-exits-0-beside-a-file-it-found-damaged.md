# A stop exits 0 beside a file that it has found damaged

Status: open

**How it showed.** A replica's file was overwritten under a running node, in part or by an older one. SIGTERM found that, left only `NAME.db.damaged`, and exited 0. With the file removed, it exits 75. Nothing is lost, and no wrong file bears the name.

**Cause.** By the code, `Engine.Unfinished` counts the files that still bear a database's name, and passes over a damaged one.

**Test.** `sim.TestStopThatFindsAFileDamagedIsNotClean`, which is expected to fail.

**Found by.** The tester of the core.
