package activity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/database"
)

const (
	callCancel    rpc.Method[uint64, bool]      = "cancel-query"
	callMakeFinal rpc.Method[attempt, rpc.None] = "make-final"
)

// An attempt is named by where its sender has sent it, and the sender's number.
type attempt struct {
	To     string
	Number uint64
}

// Cancel undoes a [Query]. Once it has returned nil, nothing of that call or transaction commits.
func (m *Monitor) Cancel(ctx context.Context, id string) error {
	if err := m.members.Check(); err != nil {
		return err
	}
	gone := fmt.Errorf("query %.90q, which may have ended, is %w", id, outcome.ErrNotFound)
	digits, node, _ := strings.Cut(id, "-")
	number, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || !slices.Contains(topology.Names(m.members.View().Members()), node) {
		return gone
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	if found, err := callCancel.Call(ctx, m.Peers, node, number); err != nil {
		return fmt.Errorf("%w: %v", outcome.ErrUnknown, err)
	} else if !found {
		return gone
	}
	return nil
}

// cancelHere first keeps the node that took the call from sending it to the next leader.
func (m *Monitor) cancelHere(ctx context.Context, id uint64) (bool, error) {
	var err error
	for _, a := range m.databases.Activities(longCall) {
		if a.ID == id {
			err = m.makeFinal(ctx, a.Origin)
		}
	}
	found := m.databases.Cancel(id)
	if found && err != nil {
		return false, fmt.Errorf("%s has stopped the call, but the node that took it may run it again: %v", m.Self.Name, err)
	}
	return found, nil
}

func (m *Monitor) makeFinal(ctx context.Context, o database.Origin) (err error) {
	ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	switch a := (attempt{m.Self.Name, o.Attempt}); o.Node {
	case "":
	case m.Self.Name:
		_, err = m.makeFinalHere(ctx, a)
	default:
		_, err = callMakeFinal.Call(ctx, m.Peers, o.Node, a)
	}
	return err
}

func (m *Monitor) makeFinalHere(ctx context.Context, a attempt) (rpc.None, error) {
	origin, ok := m.router.MakeFinal(a.To, a.Number)
	if !ok {
		return rpc.None{}, errors.New("it has given this attempt up")
	}
	return rpc.None{}, m.makeFinal(ctx, origin)
}
