package members

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/systemsql"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/hrana"
)

// ReadRoot brings the view up to the root's version, and returns that.
func (m *Members) ReadRoot(ctx context.Context) (version uint64, err error) {
	v := m.View()
	results, err := m.Open(v.Root).Steps(ctx, hrana.SQL(
		`SELECT version, CASE WHEN version != ? THEN document END FROM topology`, v.Version))
	if err != nil {
		return 0, systemsql.Harmless(err)
	}
	row := results[0].Rows[0]
	if version = uint64(row[0].Int); row[1].Type == hrana.Text {
		t, err := m.decode(row[1].Bytes)
		if err != nil {
			return 0, err
		}
		if t.PartsFrom(v.Topology) {
			t = ahead(t, v.Topology)
			if err := m.swapRoot(ctx, version, t); err != nil {
				return 0, systemsql.Harmless(err)
			}
			version = t.Version
		}
		if m.Adopt(t); m.View().Version < t.Version {
			// Its name is another's, so it keeps an old view. An edit of that would undo all since.
			return 0, fmt.Errorf("%w: this node was removed from the cluster", outcome.ErrRefused)
		} else if t.PartsFrom(m.View().Topology) { // which a peer has supplied meanwhile
			return m.ReadRoot(ctx)
		}
	}
	m.NoteInformed()
	return version, nil
}

// An amendment edits the topology. It may run more than once. If it fails, what it has edited is dropped.
type amendment struct {
	edit func(*topology.Topology) error
	err  error
	done bool // err and done belong to whoever holds the amending slot
}

// Amend commits an edit to the root. Edits that arrive while one is being committed share the next
// commit, so a thousand nodes can join through one.
func (m *Members) Amend(ctx context.Context, edit func(*topology.Topology) error) error {
	a := &amendment{edit: edit}
	m.mu.Lock()
	m.pending = append(m.pending, a)
	m.mu.Unlock()
	m.amending <- struct{}{} // held for at most patience
	defer m.amending.Free()
	if a.done {
		return a.err
	}
	m.mu.Lock()
	batch := m.pending
	m.pending = nil
	m.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	err := systemsql.Retry(ctx, func() error { return m.tryToAmend(ctx, batch) })
	for _, a := range batch {
		if a.done = true; err != nil {
			a.err = err
		}
	}
	return a.err
}

func (m *Members) tryToAmend(ctx context.Context, batch []*amendment) error {
	version, err := m.ReadRoot(ctx)
	if err != nil {
		return err
	}
	base := m.View()
	t := base.Clone()
	for _, a := range batch {
		edited := t.Clone()
		if a.err = a.edit(edited); a.err == nil {
			t = edited
		}
	}
	if m.mayFork(base) && t.Clone().Succeed(base.Topology) {
		t.OutrunFork(rand.Uint64())
	}
	if !t.Succeed(base.Topology) {
		return nil
	}
	if err := m.swapRoot(ctx, version, t); err != nil {
		return err
	}
	m.amended = true
	m.Adopt(t)
	return nil
}

// swapRoot commits a topology, if the root still has some version.
func (m *Members) swapRoot(ctx context.Context, version uint64, t *topology.Topology) error {
	results, err := m.Open(t.Root).Steps(ctx, hrana.SQL(
		`UPDATE topology SET version = ?, document = ? WHERE version = ?`,
		t.Version, string(t.Encode()), version))
	if err != nil {
		return err
	}
	if results[0].AffectedRows == 0 {
		return fmt.Errorf("%w: other nodes keep changing the topology", outcome.ErrNotApplied)
	}
	return nil
}

// ErrOvertaken fails an edit that was prepared for one version only.
var ErrOvertaken = errors.New("the topology changed meanwhile")
