# The release's binary, and what it still reads

**Problem.** `make build` links against the builder's C library, so its binary fails on an older distribution and on one without glibc.

| Option | |
|---|---|
| Build on the oldest distribution | Still needs glibc, and a container to build in |
| musl | Another compiler, allocator and mathematical library under SQLite than the ones that every test and figure had. Not tried |
| **glibc, linked statically, with Go's resolver** | Chosen. SQLite is the same object as in `make build`, so a test can afford the build |

The price is that host names come from `/etc/hosts` and DNS only, and not from LDAP or mDNS. The linker warns of `dlopen`. Only `load_extension` calls it,
and the sandbox refuses that. A tag would remove it, but would also make the release's SQLite another than the tested one.

`upgrade.TestTheReleaseNeedsNoLibrary` checks the file and runs a node. `TestInstalledBuildsRunTheDemoSoak` runs the demo with it, and with a binary from `go install` of a git URL.

## Builds that were never released

Version 2 of the cluster once held back suspensions, tickets, large writes, large cursors and the file of usage counts. No earlier build could run beside
one that had them, since the frames differed, and d1d15c9 refuses the log after the first start. So the gates protected nobody, and a cluster from d1d15c9
lost its latest usage at each stop until someone ran `cluster upgrade`. They are gone, and versions 1 and 2 allow the same.

Three readers stay, of under twenty lines together: declarations without predecessors, the first format of backups, and the mark of SQLite 3.54.1.
f3ade9e read all three without rewriting them, so its data may still hold them.

## Containers

Docker and Kubernetes restart a container whatever its exit code, and a restart after a failed sync can take cached pages for durable. A pod's own stop signal
needs a feature gate in Kubernetes 1.34, and all pods of a set share one list of founders. `deploy/node.sh` deals with the three, so that the server knows nothing of containers.
