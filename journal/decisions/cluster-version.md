# The cluster's version

**Problem.** Fifteen constants in as many files numbered the formats, and each had to match exactly. So any change to one meant stopping
every node, or an export and an import, and nobody could see from a change of build what it would take. No build could say what it was.

**Decision.** Package `format` has all the numbers, and one more: the cluster's version, a field of the topology. A build reads a range of
versions, and writes a new format only where `Topology.Allows` says so. `flotilla cluster upgrade` raises the version.

| Option | Why not |
|---|---|
| Each pair of nodes agrees on formats as it connects | Enough for frames. But an entry is written once, stored, and read later by nodes that were away |
| Raise the version by itself once all nodes have the new build | The last restart would close the way back, just when a bad build begins to show |
| Keep each node's range in the topology | Every change of build would be a commit at the root, and the entry of a node that is down says nothing of the binary that it will start with |
| **An operator's request, which asks every node at that moment** | Chosen. A dead node must be removed first |

The request asks all members, commits if they are still the same, and answers once each has the version in its `cluster.json`. That file is read before
anything is opened, so an older build exits 65 with the directory untouched. An older build can still meet the version later: on an empty
disk, on a copy from before, or when it was put back in the middle of the request. All reading of a peer's topology goes through one function,
which ends the node with the same code. Such a node has written the record of a start by then, in a format that both builds read. A newcomer
that cannot read the version is not listed.

A new cluster gets the newest version that all its founders read. One from d1d15c9 is at version 1: that upgrade changes the
log at the first start, since an old build that could still run would promise without keepers.

**Tests.** `upgrade.TestTheClusterVersionRisesOnlyWhenAllCanFollow` builds the same code with one more version, through Go's `-overlay`, so the
product needs no switch for it. Under writes it rolls forward and back, raises the version, and tries the old build on a current, an old and an empty
directory. That build has a new kind of log record, of entry and of message, and prints when it first uses each: none before the version
rises, and all at every node after it. Every client's keyed calls go on while each node is away.

One thing stood in a later release's way. A directory's names were checked before its version, so a file that a later build had added got
"Flotilla did not make this; move it away" and exit 1. The version is now read first.

`upgrade.TestReleasedDataOpensInPlace` opens what d1d15c9 itself wrote. The fixtures hold that build's own answers beside its files, so the test
compares with those and not with what we remember of it. With the default log, the two archives took 5.6 MB, nearly all of it compressed zeros;
with `--log-limit 16MiB` they take 1.1. By hand, d1d15c9 exited 65 and changed no byte or time of a directory that this build had
made, stopped, crashed on or only waited on. Run `test/upgrade/testdata/record.sh` for each release.
