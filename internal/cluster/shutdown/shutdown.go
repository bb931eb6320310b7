// Package shutdown stops all nodes of a cluster at once, and finds out how each stop has ended.
//
// A node shows that its files are whole by asking its peers after its signal, so all must stop together. The
// node that is asked calls each of them three times: for its boot, to signal that boot, and for the outcome.
// A node that has been signalled keeps its peer port open until that has been collected.
package shutdown

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/members"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// A build without these answers that it does not know them, and then no node is signalled.
const (
	callBoot    rpc.Method[rpc.None, uint64] = "stop-boot"
	callSignal  rpc.Method[uint64, progress] = "stop-signal"
	callRelease rpc.Method[uint64, rpc.None] = "stop-release"
)

const (
	// askEvery is how long a node that is still stopping takes to say so.
	askEvery = time.Second
	// collectWithin is how long a node that has stopped waits for its outcome to be collected.
	collectWithin = 5 * time.Second
	// silentFor is how long a node may fail to answer before its outcome counts as unknown.
	silentFor = 15 * time.Second
)

// Outcome is how the stop of one node has ended.
type Outcome struct {
	Node string `json:"name"`
	// Whole says that each of its files is plain SQLite, with every acknowledged write. Otherwise Why says why not.
	Whole bool   `json:"whole"`
	Why   string `json:"why,omitempty"`
}

// progress is a node's answer to the signal, which is repeated until it has stopped.
type progress struct {
	Stopped bool
	Error   string
}

// Shutdown is one node's part.
type Shutdown struct {
	members *members.Members
	peers   *rpc.Peers
	signal  func()
	// boot keeps a late call from stopping a node that has been started again.
	boot      uint64
	signalled atomic.Bool

	// final is set before stopped is closed.
	final    progress
	stopped  chan struct{}
	released chan struct{}
	release  func()
	// reports counts the stops that this node has begun, and has yet to report on.
	reports sync.WaitGroup
}

// New serves the calls. signal does what SIGTERM does.
func New(m *members.Members, signal func()) *Shutdown {
	peers := *m.Peers
	peers.Down = func(string) bool { return false } // which every node that stops seems to be
	s := &Shutdown{
		members: m, peers: &peers, signal: signal, boot: rand.Uint64(),
		stopped: make(chan struct{}), released: make(chan struct{}),
	}
	s.release = sync.OnceFunc(func() { close(s.released) })
	callBoot.Handle(s.peers, func(context.Context, rpc.None) (uint64, error) { return s.boot, nil })
	callSignal.Handle(s.peers, s.stopHere)
	callRelease.Handle(s.peers, func(_ context.Context, boot uint64) (rpc.None, error) {
		if boot == s.boot {
			s.release()
		}
		return rpc.None{}, nil
	})
	return s
}

func (s *Shutdown) stopHere(_ context.Context, boot uint64) (progress, error) {
	if boot != s.boot {
		return progress{Stopped: true, Error: "it has been started again"}, nil
	}
	s.signalled.Store(true)
	s.signal()
	select {
	case <-s.stopped:
		return s.final, nil
	case <-time.After(askEvery):
		return progress{}, nil
	}
}

// Stopped is called once, with the error that the node will exit with. It returns when that needs the peer port no more.
func (s *Shutdown) Stopped(err error) {
	if s.final.Stopped = true; err != nil {
		s.final.Error = err.Error()
	}
	close(s.stopped)
	if s.signalled.Load() {
		select {
		case <-s.released:
		case <-time.After(collectWithin):
		}
		s.reports.Wait()
	}
}

// A Plan is a stop for which the nodes have been found, and none has been signalled.
type Plan struct {
	s     *Shutdown
	nodes []string
	boots []uint64
	// unreached has the error of each node that did not answer.
	unreached []error
}

// Prepare finds the nodes that run. It refuses if one of those could not be signalled.
func (s *Shutdown) Prepare(ctx context.Context) (*Plan, error) {
	if err := s.members.Check(); err != nil {
		return nil, err
	}
	p := &Plan{s: s}
	for _, n := range s.members.View().Members() {
		p.nodes = append(p.nodes, n.Name)
	}
	p.boots, p.unreached = make([]uint64, len(p.nodes)), make([]error, len(p.nodes))
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	work.Each(p.nodes, len(p.nodes), func(i int, node string) {
		if p.boots[i] = s.boot; node != s.peers.Self {
			p.boots[i], p.unreached[i] = callBoot.Call(ctx, s.peers, node, rpc.None{})
		}
	})
	if i := slices.IndexFunc(p.unreached, func(err error) bool { return errors.Is(err, rpc.ErrNotServed) }); i >= 0 {
		return nil, fmt.Errorf("%w: %s is starting, or has an earlier build, so no node was stopped; try again, "+
			"or send SIGTERM to all nodes at once", outcome.ErrRefused, p.nodes[i])
	}
	return p, nil
}

// Start signals all nodes, this one too. The node does not exit until report has been given their outcomes.
func (p *Plan) Start(report func([]Outcome)) {
	p.s.reports.Go(func() {
		outcomes := make([]Outcome, len(p.nodes))
		work.Each(p.nodes, len(p.nodes), func(i int, node string) {
			outcomes[i] = Outcome{Node: node}
			if err := p.unreached[i]; err != nil {
				outcomes[i].Why = fmt.Sprintf("it was not signalled, so stop it if it runs: %v", err)
			} else if last, err := p.s.stop(node, p.boots[i]); err != nil {
				outcomes[i].Why = fmt.Sprintf("it did not say how its stop ended, so look at its exit code: %v", err)
			} else {
				outcomes[i].Whole, outcomes[i].Why = last.Error == "", last.Error
			}
		})
		report(outcomes)
	})
}

// stop signals one boot of a node, and waits for as long as that says that it is stopping.
func (s *Shutdown) stop(node string, boot uint64) (last progress, err error) {
	if node == s.peers.Self {
		for !last.Stopped {
			last, _ = s.stopHere(context.Background(), boot)
		}
		s.release()
		return last, nil
	}
	for heardAt := time.Now(); !last.Stopped; {
		ctx, cancel := context.WithDeadline(context.Background(), heardAt.Add(silentFor))
		if last, err = callSignal.Call(ctx, s.peers, node, boot); err == nil {
			heardAt = time.Now()
		} else {
			work.Sleep(ctx, askEvery/10)
		}
		silent := err != nil && ctx.Err() != nil
		if cancel(); silent {
			return last, err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), askEvery)
	defer cancel()
	_, _ = callRelease.Call(ctx, s.peers, node, boot) // it may exit before it answers, and does without this too
	return last, nil
}
