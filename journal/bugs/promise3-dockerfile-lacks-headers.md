# The Dockerfile's build failed for want of sqlite3.h

Status: fixed

**How it showed.** Its build line failed with that header hidden, as it is in the image. Docker itself was not run.

**Cause.** Every build included the system's header, and the Dockerfile installs none.

**Fix.** The header is [generated from the Go module](crash4-plain-build-mixes-two-sqlites.md), so no build needs
`libsqlite3-dev`.

**Test.** `sqlite.TestTheCopiesMatchTheModule` and `TestNothingComesFromTheSystemsSQLite`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
