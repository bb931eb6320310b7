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

## Version 4, and the end of the gates for 1 and 2

About forty files asked whether a node of 0.1.0 might be listening, and each answer was a second behaviour to keep right. The gates are gone, so this build
cannot serve at version 1 or 2. It still reads all that those stored.

| Option | Outcome |
|---|---|
| Exit, and have the operator go through 8c37632c | Stored data would not open in a later build |
| Raise the version in `cluster.json` at the start | The version is replicated, and a node cannot know that no older one runs beside it |
| Refuse links from older builds | Their greeting does not say what they read, and a node whose record is merely stale needs its links to learn that |
| **Run the groups, refuse clients and do no upkeep, until every member says that it reads 3; then one of them raises it** | Chosen |

The rise stops at 3, so 8c37632c can still be put back, and a member with that build counts as able to follow. The first node by name that reads more does it:
`NoteAllPastsUnknown` from a second one could come after the rise, and mark a new database. Older nodes go on serving the groups that they lead, as they always did.
A call that one of them forwards to a new leader is refused there. The engine keeps its two gates, for joint configurations and for asking a peer for a page, since it runs during the wait.

**What it needs before the rise.** A node announces its addresses, since old data may be opened at new ones.
And a cluster of version 2 with one lost disk waits twice: for `node confirm`, since its nodes start together without a keeper, and then for an empty node of that name.

**Tests.** `upgrade.TestAClusterOfVersion2WaitsForItsLastNodeWhichMayBeEmpty`, and `TestVersion2LosesNothingIfItsNodesAreReplacedInTurn` under load with the real e1b777e9.
The test that rolls forward and back now runs 8c37632c, whose data, backup, export and tokens are fixtures.
