package multiraft

import (
	"crypto/sha256"
	"errors"

	"github.com/flotilla-db/flotilla/internal/multiraft/digest"
	"github.com/flotilla-db/flotilla/internal/multiraft/entries"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// Export pins a group's file, linearizably. The caller must close the snapshot.
func (e *Engine) Export(id uint64, done func(*pages.Snapshot, error)) {
	e.awaitCurrent(id, needFile, func(g *group, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(e.store(g).Pin(), nil)
	})
}

// Mark commits an entry at which every replica hashes its file, and returns its index.
func (e *Engine) Mark(id uint64, done func(uint64, error)) {
	e.await(id, needFile, 0, func(g *group, err error) {
		if err == nil && !e.proposePiece(g, entries.Mark, 0, nil) {
			err = &NotLeaderError{}
		}
		if err != nil {
			done(0, err)
			return
		}
		index := g.lead.last + 1
		e.awaitEntry(g, func(err error) { done(index, err) })
	})
}

// Digest returns the SHA-256 of this replica's file at a recent mark.
func (e *Engine) Digest(id, index uint64, done func([sha256.Size]byte, error)) {
	g := e.groups[id]
	if g == nil {
		done(digest.Sum{}, ErrNoGroup)
		return
	}
	mark, ahead := digest.Mark{Group: id, Index: index}, g.file.fed < index && !g.file.damaged
	e.digests.Await(e.now, mark, ahead, func(sum digest.Sum, err error) {
		if errors.Is(err, pages.ErrDamaged) {
			err = ErrDamaged
		} else if err != nil {
			err = ErrNoDigest
		}
		done(sum, err)
	})
}

// startDigest is called as the file passes a mark.
func (e *Engine) startDigest(g *group, index uint64) {
	if e.closed == nil {
		e.digests.Reach(e.now, digest.Mark{Group: g.id, Index: index},
			func() digest.File { return e.store(g).Pin() })
	}
}
