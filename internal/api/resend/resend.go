// Package resend keeps a write from running twice if its client sends it again unasked, as database/sql does
// when the Go driver's WebSocket breaks. The second attempt has the same bytes, and may come to any node.
//
// So a write is noted at a majority of its database's cell before it runs, until its client shows that it has the answer.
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
	// Lifetime is how long a note lasts: as long as an idempotency key. Each program that exits without closing
	// its socket can leave one, so they cannot be kept for ever.
	Lifetime = 24 * time.Hour
	// maxNotes bounds those of one database at a node. Further writes are refused.
	maxNotes = 4096
	callTime = 5 * time.Second
)

// The errors of [Guard.Begin].
var (
	ErrRepeat = errors.New("an equal statement on another connection may have been applied without its answer " +
		"arriving. This one was not run, since database/sql may have sent it in that one's place. " +
		"If it is meant to run, put it in a transaction, or use HTTP. Call db.Close() before a program exits")
	// ErrIdle is an ErrRepeat where that connection looks idle. Its next request would end the doubt.
	ErrIdle    = fmt.Errorf("%w", ErrRepeat)
	ErrUnnoted = errors.New("too few nodes could take note of this write; send it again, or use HTTP")
)

// A Delivery is what a write's node knows of its answer.
type Delivery uint8

// The deliveries.
const (
	Lost    Delivery = iota // or nothing shows otherwise
	Idle                    // all but its last bytes have arrived, and nothing has come since
	Reaches                 // the client has it, or is still there to wait for it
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
	callReaches = rpc.Method[id, Delivery]("resend-reaches")
)

// A Guard is one node's part. It is safe for concurrent use.
type Guard struct {
	fs     disk.FS
	peers  *rpc.Peers
	layout func() Layout

	mu      sync.Mutex
	last    id                              // only its Number changes
	own     map[id]*Write                   // those whose answers are not known to have arrived
	notes   map[string]map[note]*time.Timer // by database; none is empty
	earlier []Layout                        // see Run
}

// New makes a Guard that keeps its notes in a data directory. layout gives the present one. A node that is
// alone needs neither that nor peers.
func New(fsys disk.FS, peers *rpc.Peers, layout func() Layout) (*Guard, error) {
	g := &Guard{
		fs: fsys, peers: peers, layout: layout, last: id{Node: "-", Process: rand.Text()},
		own: map[id]*Write{}, notes: map[string]map[note]*time.Timer{},
	}
	if err := g.load(); err != nil {
		return nil, err
	}
	if peers == nil {
		g.layout = func() Layout { return func(string) []string { return []string{g.last.Node} } }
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

	// Guard.mu guards these.
	ask    func(context.Context) Delivery // nil once it is lost
	expiry *time.Timer                    // from then on
}

// Begin returns an error if the write must not run. Either way the caller must end it. Until then, ask
// says what has become of its answer.
func (g *Guard) Begin(database string, request []byte, ask func(context.Context) Delivery) (*Write, error) {
	w := &Write{guard: g, witnesses: map[string]chan struct{}{}, ask: ask}
	w.note = note{Database: database, Digest: fmt.Sprintf("%x", sha256.Sum256(request))}
	g.mu.Lock()
	g.last.Number++
	w.note.ID, g.own[g.last] = g.last, w
	g.mu.Unlock()
	equals, err := w.announce()
	for _, other := range equals {
		if delivery, _ := call(g, other.Node, callReaches, g.reaches, other); delivery != Reaches {
			if w.replaces, err = []id{other}, ErrRepeat; delivery == Idle {
				err = ErrIdle
			}
			break
		}
	}
	if err != nil {
		w.erase(w.note.ID)
	}
	return w, err
}

// announce returns the equal writes of which a majority knows, in each cell that the database has lately had.
func (w *Write) announce() (equals []id, _ error) {
	type answer struct {
		node   string
		equals []id
		err    error
	}
	cells := w.guard.cells(w.note.Database)
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(cells...))))
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		done := make(chan struct{})
		w.witnesses[node] = done
		go func() {
			defer close(done)
			equals, err := call(w.guard, node, callNote, w.guard.note, w.note)
			answers <- answer{node, equals, err}
		}()
	}
	noted := map[string]bool{}
	hasMajority := func(cell []string) bool {
		lacking := slices.DeleteFunc(slices.Clone(cell), func(node string) bool { return noted[node] })
		return 2*len(lacking) < len(cell)
	}
	for range nodes {
		a := <-answers
		if a.err != nil {
			continue
		}
		equals = append(equals, slices.DeleteFunc(a.equals, func(i id) bool { return slices.Contains(equals, i) })...)
		noted[a.node] = true
		if cells = slices.DeleteFunc(cells, hasMajority); len(cells) == 0 {
			return equals, nil
		}
	}
	return nil, ErrUnnoted
}

// End says whether the client has shown that it has the answer. If not, a write that has run keeps its note,
// and one that was refused leaves in place the note that it met.
func (w *Write) End(answered bool) {
	g := w.guard
	g.mu.Lock()
	ran := g.own[w.note.ID] != nil
	if ran && !answered {
		w.ask, w.expiry = nil, time.AfterFunc(Lifetime, func() { w.erase(w.note.ID) })
	}
	g.mu.Unlock()
	if answered && ran {
		w.erase(w.note.ID)
	} else if answered && w.replaces != nil {
		w.erase(w.replaces[0])
	}
}

// erase tells the write's witnesses to forget a note, and that note's own node too.
func (w *Write) erase(i id) {
	g, e := w.guard, erasure{w.note.Database, []id{i}}
	_, _ = g.erase(context.Background(), e)
	if w.witnesses[i.Node] == nil {
		go func() { _, _ = call(g, i.Node, callErase, g.erase, e) }()
	}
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
	if g.notes[n.Database][n] != nil {
		return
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
	for _, i := range e.IDs {
		if w := g.own[i]; w != nil && w.expiry != nil {
			w.expiry.Stop()
		}
		delete(g.own, i)
	}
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

func (g *Guard) reaches(ctx context.Context, i id) (Delivery, error) {
	var ask func(context.Context) Delivery
	g.mu.Lock()
	w := g.own[i]
	if w != nil {
		ask = w.ask
	}
	g.mu.Unlock()
	switch {
	case i.Process != g.last.Process:
	case ask != nil:
		return ask(ctx), nil
	case w == nil:
		return Reaches, nil
	}
	return Lost, nil
}
