package activity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/topology"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
	"github.com/flotilla-db/flotilla/internal/database"
)

const (
	callCancel    rpc.Method[uint64, bool]      = "cancel-query"
	callMakeFinal rpc.Method[attempt, rpc.None] = "make-final"

	// stepPatience bounds each of a leader's two waits, so that its answer is in time.
	stepPatience = env.Patience * 2 / 5
)

// An attempt is named by where its sender has sent it, and the sender's number.
type attempt struct {
	To     string
	Number uint64
}

// Cancel undoes a [Query]. Once it has returned nil, nothing of that call or transaction has committed or will,
// nor a repeat under its key.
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

// cancelHere waits for a call that is between two of its runs.
func (m *Monitor) cancelHere(ctx context.Context, id uint64) (bool, error) {
	waiting, cancel := context.WithTimeout(ctx, stepPatience)
	defer cancel()
	for {
		unanswered := m.databases.Unanswered(id)
		if found, err := m.cancelNow(ctx, id); found || err != nil || !unanswered {
			return found, err
		} else if !work.Sleep(waiting, 20*time.Millisecond) {
			return false, fmt.Errorf("the call waits at %s, for its turn or for its replicas, and may yet commit", m.Self.Name)
		}
	}
}

// cancelNow first keeps the node that took the call from sending it to the next leader.
func (m *Monitor) cancelNow(ctx context.Context, id uint64) (bool, error) {
	var last database.Origin
	for _, a := range m.databases.Activities(longCall) {
		if a.ID == id && m.makeFinal(ctx, a.Origin) == nil {
			last = a.Origin
		}
	}
	c := m.databases.Cancel(id)
	if c == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepPatience)
	defer cancel()
	if !c.IsFinal(ctx, last) {
		return false, fmt.Errorf("%s has stopped the call, but another attempt at it may have committed, or may yet", m.Self.Name)
	}
	return true, nil
}

func (m *Monitor) makeFinal(ctx context.Context, o database.Origin) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepPatience)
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
