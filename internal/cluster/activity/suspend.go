package activity

import (
	"context"
	"errors"
	"fmt"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/remote"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/membership"
	"github.com/flotilla-db/flotilla/internal/route"
)

const (
	// callSuspend must reach the group's leader.
	callSuspend  rpc.Method[change, multiraft.Settings] = "suspend"
	callEndCalls rpc.Method[change, rpc.None]           = "end-calls"
)

// A change of a group's suspension takes effect only at the Version that was read for it. An attempt that
// was given up may arrive at any later time.
type change struct {
	Group   uint64
	Version uint32
	To      membership.Suspension
}

func (m *Monitor) suspendHere(ctx context.Context, c change) (multiraft.Settings, error) {
	var left multiraft.Settings
	if err := m.Host.Configure(ctx, c.Group, func(s *multiraft.Settings) {
		if s.SuspensionVersion == c.Version {
			s.Suspension, s.SuspensionVersion = c.To, c.Version+1
		}
		left = *s
	}); err != nil {
		return multiraft.Settings{}, err
	}
	return left, nil
}

func (m *Monitor) endCallsHere(_ context.Context, c change) (rpc.None, error) {
	if s, _ := m.Host.Status(c.Group); s.Config.Settings.SuspensionVersion <= c.Version {
		m.databases.EndCalls(c.Group, c.To)
	}
	return rpc.None{}, nil
}

// Suspend sets what a database refuses. Once it has returned nil, no call that this forbids begins
// or commits, and those that were running have been ended at every node that answers.
func (m *Monitor) Suspend(ctx context.Context, db tenants.Ref, to membership.Suspension) error {
	err := m.suspend(ctx, db, to)
	if errors.Is(err, multiraft.ErrDeleted) {
		return outcome.NoDatabase(db.Name)
	}
	return err
}

func (m *Monitor) suspend(ctx context.Context, db tenants.Ref, to membership.Suspension) error {
	// One limit for both readings, so that a node which was paused does not take a later version.
	reading, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	e, err := m.groups.Entry(reading, db.Name)
	if err == nil {
		err = db.Check(e.Group)
	}
	if err != nil {
		return err
	}
	r := route.Route{Group: e.Group, Nodes: e.Nodes}
	config, _, err := m.groups.Confirm(reading, r)
	if err != nil {
		return err
	}
	c := change{e.Group, config.Settings.SuspensionVersion, to}
	now, _, err := remote.AtLeader(ctx, m.groups, r, callSuspend, c)
	switch {
	case err != nil:
		return err
	case now.Suspension != to:
		return fmt.Errorf("%w: another request has suspended or resumed %q meanwhile", outcome.ErrUnknown, db.Name)
	case to == membership.NotSuspended:
		return nil
	}

	ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), nodePatience)
	defer cancel()
	c.Version = now.SuspensionVersion
	work.Each(m.mayRun(), fanOut, func(_ int, node string) {
		_, _ = callEndCalls.CallAround(ending, m.Peers, node, config.Nodes(), c) // or its calls end by their time limit
	})
	if err := tenants.AwaitWrites(ctx, m.groups, e); err != nil {
		return fmt.Errorf("%w: %q is suspended, but a write that had begun may yet commit; suspend it again: %v",
			outcome.ErrUnknown, db.Name, err)
	}
	return nil
}

// mayRun returns the nodes that may be running a database's calls. That is all of them, since a long read stays where it
// began when its replica moves, and the database or that node may have changed cells since.
func (m *Monitor) mayRun() []string { return topology.Names(m.members.View().Members()) }
