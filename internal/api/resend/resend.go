// Package resend keeps a write from running twice if its client sends it again unasked, as database/sql does
// when the Go driver's WebSocket breaks. The second attempt has the same bytes, and may come to any node.
//
// So a write is noted at a majority of its database's cell before it runs, until its client has the answer.
// One that meets the note of an equal write asks that write's node whether the answer reaches the client.
// If not, or if the node is gone, it is refused. Each such note costs at least one refusal, so no more writes
// run than clients were told of as done or in doubt. See journal/decisions/hrana-1.md.
package resend

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
	"github.com/flotilla-db/flotilla/internal/disk"
)

const (
	// Lifetime is how long a note lasts. TCP's keep-alive tells a Go client of a silent break within 3 minutes.
	Lifetime = 10 * time.Minute
	// maxNotes bounds those of one database at a node. Further writes are refused.
	maxNotes = 4096
	callTime = 5 * time.Second
)

// The errors of [Guard.Begin].
var (
	ErrRepeat = errors.New("an equal statement has lost its connection, and may have been applied. This one " +
		"was not run, since database/sql may have sent it in that one's place")
	ErrUnnoted = errors.New("too few nodes could take note of this write; send it again, or use HTTP")
)

// An id names a write.
type id struct {
	Node, Process string
	Number        uint64
}

type note struct {
	Database, Digest string
	ID               id
}

type erasure struct {
	Database string
	IDs      []id
}

const (
	callNote    = rpc.Method[note, []id]("resend-note")
	callErase   = rpc.Method[erasure, rpc.None]("resend-erase")
	callReaches = rpc.Method[id, bool]("resend-reaches")
)

// A Guard is one node's part. It is safe for concurrent use.
type Guard struct {
	fs    disk.FS
	peers *rpc.Peers
	cell  func(database string) []string

	mu    sync.Mutex
	last  id                                // only its Number changes
	own   map[id]func(context.Context) bool // see Begin
	notes map[string]map[note]*time.Timer   // by database; none is empty
}

// New makes a Guard that keeps its notes in a data directory. cell gives the names of the nodes in a
// database's cell. A node that is alone needs neither that nor peers.
func New(fsys disk.FS, peers *rpc.Peers, cell func(database string) []string) (*Guard, error) {
	g := &Guard{
		fs: fsys, peers: peers, cell: cell, last: id{Node: "-", Process: rand.Text()},
		own: map[id]func(context.Context) bool{}, notes: map[string]map[note]*time.Timer{},
	}
	if err := g.load(); err != nil {
		return nil, err
	}
	if peers == nil {
		g.cell = func(string) []string { return []string{g.last.Node} }
		return g, nil
	}
	g.last.Node = peers.Self
	callNote.Handle(peers, g.note)
	callErase.Handle(peers, g.erase)
	callReaches.Handle(peers, g.reaches)
	return g, nil
}

// A Write is one that has been noted, or refused.
type Write struct {
	guard     *Guard
	note      note
	witnesses map[string]chan struct{} // each is closed once its node has the note, or has failed
	replaces  []id                     // the lost write for which it was refused, if any
}

// Begin returns an error if the write must not run. Either way the caller must end it. Until then, reaches
// is asked whether the client has its answer, or is still there to wait for it.
func (g *Guard) Begin(database string, request []byte, reaches func(context.Context) bool) (*Write, error) {
	w := &Write{guard: g, witnesses: map[string]chan struct{}{}}
	w.note = note{Database: database, Digest: fmt.Sprintf("%x", sha256.Sum256(request))}
	g.mu.Lock()
	g.last.Number++
	w.note.ID, g.own[g.last] = g.last, reaches
	g.mu.Unlock()
	equals, err := w.announce()
	for _, other := range equals {
		if reached, _ := call(g, other.Node, callReaches, g.reaches, other); !reached {
			w.replaces = []id{other}
			return w, ErrRepeat
		}
	}
	return w, err
}

// announce returns the equal writes of which a majority knows.
func (w *Write) announce() (equals []id, _ error) {
	type answer struct {
		equals []id
		err    error
	}
	nodes := w.guard.cell(w.note.Database)
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		done := make(chan struct{})
		w.witnesses[node] = done
		go func() {
			defer close(done)
			equals, err := call(w.guard, node, callNote, w.guard.note, w.note)
			answers <- answer{equals, err}
		}()
	}
	noted := 0
	for range nodes {
		a := <-answers
		if a.err != nil {
			continue
		}
		equals = append(equals, slices.DeleteFunc(a.equals, func(i id) bool { return slices.Contains(equals, i) })...)
		if noted++; noted > len(nodes)/2 {
			return equals, nil
		}
	}
	return nil, ErrUnnoted
}

// End says that no repeat of the write is to be expected any more, and whether its client has had the answer.
func (w *Write) End(answered bool) {
	g, e := w.guard, erasure{w.note.Database, []id{w.note.ID}}
	if answered {
		e.IDs = append(e.IDs, w.replaces...)
	}
	g.mu.Lock()
	delete(g.own, w.note.ID)
	g.mu.Unlock()
	for node, noted := range w.witnesses {
		go func() {
			<-noted
			_, _ = call(g, node, callErase, g.erase, e) // a note that stays costs a question, or a refusal
		}()
	}
}

func call[Q, A any](g *Guard, node string, m rpc.Method[Q, A], local func(context.Context, Q) (A, error), q Q) (A, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	if node == g.last.Node {
		return local(ctx, q)
	}
	return m.Call(ctx, g.peers, node, q)
}

func (g *Guard) note(_ context.Context, n note) (equals []id, _ error) {
	g.mu.Lock()
	if len(g.notes[n.Database]) >= maxNotes {
		g.mu.Unlock()
		return nil, ErrUnnoted
	}
	for other := range g.notes[n.Database] {
		if other.Digest == n.Digest && other != n {
			equals = append(equals, other.ID)
		}
	}
	g.remember(n)
	g.mu.Unlock()
	return equals, n.save(g.fs)
}

// remember needs mu.
func (g *Guard) remember(n note) {
	if g.notes[n.Database] == nil {
		g.notes[n.Database] = map[note]*time.Timer{}
	}
	g.notes[n.Database][n] = time.AfterFunc(Lifetime, func() {
		_, _ = g.erase(context.Background(), erasure{n.Database, []id{n.ID}})
	})
}

func (g *Guard) erase(_ context.Context, e erasure) (_ rpc.None, err error) {
	for _, n := range g.forget(e) {
		err = errors.Join(err, g.fs.RemoveAll(n.path()))
	}
	return rpc.None{}, err
}

func (g *Guard) forget(e erasure) (forgotten []note) {
	g.mu.Lock()
	defer g.mu.Unlock()
	notes := g.notes[e.Database]
	for n, expiry := range notes {
		if slices.Contains(e.IDs, n.ID) {
			expiry.Stop()
			delete(notes, n)
			forgotten = append(forgotten, n)
		}
	}
	if len(notes) == 0 {
		delete(g.notes, e.Database)
	}
	return forgotten
}

func (g *Guard) reaches(ctx context.Context, i id) (bool, error) {
	g.mu.Lock()
	reaches := g.own[i]
	g.mu.Unlock()
	return i.Process == g.last.Process && (reaches == nil || reaches(ctx)), nil
}
