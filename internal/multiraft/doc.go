// Package multiraft runs thousands of Raft groups for about the price of one.
//
// Each group replicates one file as a sequence of page deltas. All groups share one log, one
// sync per round and one frame per peer and round. A quiet group does nothing at all: nodes
// watch nodes, and only a request or a change in a peer's state wakes a group.
//
// [Engine] is a state machine. It is handed time, frames and finished disk work, and starts no
// goroutine, so that a whole cluster can run from one seed. Package host gives it a goroutine, a
// clock and a network.
//
// What stands alone is in a package below this one: wire for frames, roster for a group's
// configuration, entries for the log in memory, witness for a node's identity, health for its disk,
// datadir for its files, digest for comparing replicas, and the small codec and rate.
//
// The package guarantees:
//
//   - A delta is proposed only in the term, and on top of the state, in which it was made
//     (tenure.go), and takes effect wholly or not at all (package entries).
//   - [ErrNotApplied] is proof (commit.go).
//   - A file holds only entries that the local log durably knows to be committed, and the log is
//     freed only behind a synced file (files.go).
//   - A node that forgot anything it had synced never speaks for its old replicas (identity.go).
//   - No clock decides correctness. Time only chooses when to try something.
package multiraft
