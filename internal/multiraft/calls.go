package multiraft

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/replica/files"
)

// The calls here are about one group, and most need its leader.

// find returns a group's replica, or why there is none to call.
func (e *Engine) find(id uint64) (*group, error) {
	switch g := e.group(id); {
	case e.stopping():
		return nil, &NotLeaderError{}
	case g == nil:
		return nil, ErrNoGroup
	default:
		return g, nil
	}
}

// call runs then once a group's replica leads and has what is needed, or else passes done the error.
// With current, the replica has by then applied all that any leader committed before the call.
func call[T any](e *Engine, id uint64, need need, current bool, done func(T, error), then func(*group)) {
	g, err := e.find(id)
	ready := func(err error) {
		if err != nil {
			var none T
			done(none, err)
		} else {
			then(g)
		}
	}
	switch {
	case err != nil:
		ready(err)
	case current:
		g.requests.awaitCurrent(need, ready)
	default:
		g.requests.await(need, 0, ready)
	}
}

// Lead asks for a proposer, ending any that the group has but that of [Engine.Seize].
// lost is called if the engine ends it.
func (e *Engine) Lead(id uint64, lost func(), done func(*Proposer, error)) {
	if g := e.group(id); g != nil {
		g.file.Publish(func() {}) // the quorum may depend on a copy of the file
		if g.lead != nil && !g.requests.seized() {
			g.lead.endProposer()
		}
	}
	call(e, id, needHead, false, done, func(g *group) { done(g.lead.startProposer(lost), nil) })
}

// Export pins a group's file, linearizably. The caller must close the snapshot.
func (e *Engine) Export(id uint64, done func(*pages.Snapshot, error)) {
	call(e, id, needFile, true, done, func(g *group) {
		snapshot, _ := g.file.Pin()
		done(snapshot, nil)
	})
}

// A Commit names a committed entry. A rescue begins another history, in which indexes may repeat.
type Commit struct{ Index, Rescue uint64 }

// PinAt pins a group's file at a commit or a later one, whatever the replica's role. The caller must
// close the snapshot.
func (e *Engine) PinAt(id uint64, at Commit) (*pages.Snapshot, error) {
	g, err := e.find(id)
	switch {
	case err != nil:
		return nil, err
	case g.state != running || !e.serving() || g.file.Unusable():
		return nil, ErrDamaged
	case g.config.Deleted:
		return nil, ErrDeleted
	case g.config.Rescue.Below != at.Rescue || !g.file.Readable(at.Index):
		return nil, ErrBehind
	}
	return g.file.PinForQuery(), nil
}

// Scrub is [files.File.Scrub] for a group's replica. It wakes no group, and needs no room.
func (e *Engine) Scrub(id uint64, offset int64, done func(next int64, _ error)) {
	if g, err := e.find(id); err != nil || !e.serving() {
		done(offset, ErrNoGroup)
	} else {
		g.file.Scrub(offset, done)
	}
}

// ScrubEnd is [files.ScrubEnd].
const ScrubEnd = files.ScrubEnd

// Mark commits an entry at which every replica hashes its file, and returns its index.
func (e *Engine) Mark(id uint64, done func(uint64, error)) {
	call(e, id, needFile, false, done, func(g *group) {
		if !g.lead.proposePiece(entries.Mark, 0, nil, nil) {
			done(0, &NotLeaderError{})
			return
		}
		index := g.lead.last + 1
		g.proposals.addProposed(func(err error) { done(index, err) })
	})
}

// Digest returns the SHA-256 of this replica's file at a recent mark.
func (e *Engine) Digest(id, index uint64, done func([sha256.Size]byte, error)) {
	g := e.group(id)
	if g == nil {
		done(digest.Sum{}, ErrNoGroup)
		return
	}
	g.file.Digest(index, func(sum digest.Sum, err error) {
		if errors.Is(err, pages.ErrDamaged) {
			err = ErrDamaged
		} else if err != nil {
			err = ErrNoDigest
		}
		done(sum, err)
	})
}

// Confirm returns a group's configuration, linearizably.
func (e *Engine) Confirm(id uint64, done func(Config, error)) {
	call(e, id, needLead, true, done, func(g *group) {
		config := g.config
		if g.log.DurableCommit() >= config.Index {
			done(config, nil)
			return
		}
		// The caller may destroy a replica on the strength of it: see evict.
		g.log.SaveState()
		e.wal.WhenSynced(func() { done(config, nil) })
	})
}

// Place commits where a group's replicas should be. Its leaders then move them there.
func (e *Engine) Place(group uint64, nodes []string, done func(error)) {
	want := slices.Compact(slices.Sorted(slices.Values(nodes)))
	if len(want) == 0 {
		done(fmt.Errorf("%w: a group needs a node", ErrNotApplied))
		return
	}
	e.amend(group, func(c *Config) { c.Want = want }, done)
}

// Configure commits a change to a group's settings.
func (e *Engine) Configure(group uint64, change func(*Settings), done func(error)) {
	e.amend(group, func(c *Config) { change(&c.Settings) }, done)
}

// Tombstone commits that a group is deleted. Nothing changes its file after that entry.
func (e *Engine) Tombstone(group uint64, done func(error)) {
	e.amend(group, func(c *Config) { c.Deleted = true }, func(err error) {
		if err == ErrDeleted {
			err = nil
		}
		done(err)
	})
}

// LastState returns the Config and Position of a replica that has applied its group's tombstone.
func (e *Engine) LastState(id uint64) (Committed, error) {
	g, err := e.find(id)
	if err != nil {
		return Committed{}, err
	} else if !g.config.Deleted || g.state != running || !g.file.Readable(g.log.Applied()) || g.log.Applied() < g.log.Last() {
		return Committed{}, ErrBehind
	}
	return Committed{Group: id, Config: g.config, Position: g.file.Position()}, nil
}

func (e *Engine) amend(id uint64, change func(*Config), done func(error)) {
	failed := func(_ struct{}, err error) { done(err) }
	call(e, id, needConfig, false, failed, func(g *group) { g.lead.amend(change, done) })
}
