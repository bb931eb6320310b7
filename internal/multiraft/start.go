package multiraft

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/raftlog"
)

const (
	// BeatEvery is what [Engine.Beat] should be given. It is a little less than the pause between an
	// idle node's pings.
	BeatEvery = 350 * time.Millisecond
	// logWaitEvery is how often the log repeats what the node waits for.
	logWaitEvery = time.Minute

	metaOrigin = "origin"
)

// start is the engine's part in deciding whether the disk is the node's latest. The rule is in
// package peers.
type start struct {
	// origin is that of a directory that is a copy, until the node is admitted and the log is told.
	origin []byte
	// beatAt is when the standing must next move from position. The first is due at once: until then
	// a node that has started cannot be told from a snapshot that was taken while it was stopped.
	beatAt, beatEvery time.Duration
	position          uint64
	// confirmed says that an operator's word came before the wait had begun.
	confirmed bool
	// logged is the wait that the log last told of, at loggedAt.
	logged   string
	loggedAt time.Duration
}

// Beat has an idle node move its standing so often, or with zero no longer. A snapshot of its disk
// that is any older is then known to be old by every peer that has been in touch since.
func (e *Engine) Beat(every time.Duration) { e.start.beatEvery = every }

// Forgo names the nodes that have been removed from the cluster, for which this one never waits.
func (e *Engine) Forgo(nodes []string) { e.peers.Forgo(nodes) }

// ConfirmDisk is an operator's word that this node's disk is its latest. It ends any wait for
// witnesses, and gives none of them up.
func (e *Engine) ConfirmDisk() {
	if e.wait() == "" {
		// A node that has only just started goes on asking for the usual time.
		e.start.confirmed = !e.peers.Admitted()
		return
	}
	e.loop.Logger.Warn("an operator has confirmed that this node's disk is its latest")
	e.start.confirmed = false
	e.peers.EndWait()
	e.rotted.missed = ""
	// It has forgotten nothing, so longer logs no longer matter, even if their nodes come back.
	e.all.Each(func(g *group) { g.follower.ahead = nil })
}

// checkOrigin finds out whether the data directory is a copy. That is never a reason to retire: it
// may have been moved.
func (e *Engine) checkOrigin(log *raftlog.Log, origin func() ([]byte, error)) error {
	if origin == nil {
		return nil
	}
	id, err := origin()
	switch was := log.Meta(metaOrigin); {
	case err != nil:
		return fmt.Errorf("finding out whether the data directory is a copy: %w", err)
	case was == nil:
		log.SetMeta(metaOrigin, id)
	case !bytes.Equal(was, id) && len(log.Streams()) == 0:
		e.start.origin = id // it has nothing to answer for
	case !bytes.Equal(was, id):
		e.loop.Logger.Warn("the data directory is a copy, and is not used until it is vouched for")
		e.start.origin = id
		e.peers.Distrust()
	}
	return nil
}

// wait says what the node waits for and how to end that, or is empty.
func (e *Engine) wait() string {
	var nodes []string
	for _, disk := range e.peers.Awaited() {
		nodes = append(nodes, disk.Node)
	}
	const what = "checking that this node's disk is its latest: "
	confirm := fmt.Sprintf("If this node's data was not restored from an earlier copy, "+
		"'flotilla node confirm %s' ends the wait and loses nothing", e.name)
	switch names := strings.Join(slices.Compact(nodes), ", "); {
	case names != "" && e.peers.Admitted():
		return what + "some databases wait until " + names + " is back, on the disk that it had, " +
			"and can be elected. " + confirm
	case names != "":
		return what + "it does not vote or answer until it has heard from " + names +
			", on the disk that each had. " + confirm
	case e.awaitsRotted():
		return what + "some databases wait, since their latest entries were only in a log that has " +
			"rotted, on " + e.rotted.missed + ". " + confirm
	case e.peers.Waiting():
		return what + "the data directory is a copy, and no peer knows how far the original had got. " +
			"Put the original back, or go on from the copy with 'flotilla node confirm " + e.name + "'"
	}
	return ""
}

func (e *Engine) tickStart() {
	s, now := &e.start, e.loop.Now()
	if s.confirmed && e.peers.Waiting() {
		e.ConfirmDisk()
	}
	if s.origin != nil && e.peers.Admitted() {
		e.wal.SetMeta(metaOrigin, s.origin)
		s.origin = nil
	}
	if wait := e.wait(); wait != s.logged || wait != "" && now-s.loggedAt >= logWaitEvery {
		if s.logged, s.loggedAt = wait, now; wait != "" {
			e.loop.Logger.Warn(wait)
		} else {
			e.loop.Logger.Info("this node no longer waits for a witness")
		}
	}

	if position := e.peers.Standing().Position; position != s.position {
		s.position, s.beatAt = position, now+s.beatEvery
	}
	due := s.beatEvery > 0 && now >= s.beatAt
	// A log that is merely full takes beats, as it takes its peers'. Or no peer could vouch for its end.
	still := due && e.wal.Scarce()
	e.peers.SetStill(still)
	if due && !still && e.serving() && e.wal.Idle() && e.peers.AnyHeard() {
		e.wal.WhenSynced(e.peers.PingSoon)
	}
}

// soleWrite is a commit index of a group that has one voter, and that voter's position by then.
type soleWrite struct{ index, position uint64 }

// witnessed reports whether the loss of a committed entry from this node's disk would be noticed.
// With other voters it would: see ends.go.
func (ps *proposals) witnessed(index uint64) bool {
	g := ps.g
	if index <= ps.kept || g.config.Voters() != 1 {
		return true
	}
	if ps.keeping.index <= ps.kept {
		ps.keeping = soleWrite{g.log.Commit(), g.n.peers.Standing().Position}
	}
	if !g.n.peers.Kept(ps.keeping.position) {
		return false
	}
	ps.kept = ps.keeping.index
	return ps.witnessed(index)
}

// noteKept takes a peer's word that it has this node's standing on disk.
func (n *node) noteKept(position uint64) {
	if !n.peers.NoteKept(position) {
		return
	}
	n.queue.awake.Each(func(g *group) {
		if g.proposals.keeping.index > g.proposals.kept {
			g.touch()
		}
	})
}
