package members

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/format"
)

// This build opens the data of any earlier version, but writes nothing older than format.OldestServed. So a node of an
// older cluster serves no client and does no upkeep. Its groups run, since the rise must be committed at the root.

// Outdated fails while the node knows its cluster to be too old to serve. It takes no lock.
func (m *Members) Outdated() error {
	if v := m.View(); v != nil && !v.Allows(format.OldestServed) {
		return fmt.Errorf("%w: the cluster is at version %d, and serves nothing until all of its nodes run this build; "+
			"start an empty node in place of one whose disk is lost", outcome.ErrNotApplied, v.ClusterVersion)
	}
	return nil
}

// AwaitServable raises an outdated cluster once every member can follow. It reports false if ctx ends first.
func (m *Members) AwaitServable(ctx context.Context) bool {
	const retry, remind = 100 * time.Millisecond, 5 * time.Second
	for logged := time.Now(); m.Outdated() != nil; {
		if err := m.raiseOutdated(ctx); err != nil && time.Since(logged) > remind {
			m.Log.Warn("waiting to raise the cluster's version", "reason", err)
			logged = time.Now()
		}
		if m.Outdated() != nil && !work.Sleep(ctx, retry*time.Duration(1+len(m.View().Nodes)/5)) {
			return false
		}
	}
	return true
}

func (m *Members) raiseOutdated(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*env.Patience)
	defer cancel()
	asked, newest, err := m.askVersions(ctx)
	if err != nil || asked.Allows(format.OldestServed) {
		return err
	}
	if slices.Min(newest) < format.OldestServed {
		return behind(asked, newest, format.OldestServed-1)
	}
	// One node does it. Another's note could come late, and mark a database that was created after the rise.
	first := slices.IndexFunc(newest, func(v format.Version) bool { return v > format.OldestServed })
	if first < 0 || asked.Members()[first].Name != m.Self.Name {
		return nil
	}
	if err := m.Directory().NoteAllPastsUnknown(ctx); err != nil {
		return fmt.Errorf("noting which databases have had no migration: %w", err)
	}
	return m.raise(ctx, asked, format.OldestServed)
}
