package sim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// call is a client's read or write.
type call struct {
	write bool
	// size is how many bytes a write changes. Zero leaves it to chance.
	size int
	// done gets nil for success. It is not called if the node dies first.
	done func(error)
	// instead, if set, is all that it does at the leader.
	instead func(*session, call)
}

// session stands in for the SQL layer: it runs one process's calls to one database on a proposer.
type session struct {
	p        *process
	db       *database
	queue    []call
	proposer *multiraft.Proposer
	// waiting is set while it asks for a proposer, or dawdles.
	waiting bool
	served  int
}

var errDown = errors.New("the node is down")

func (w *world) anyDatabase() *database { return pick(w.rng, w.databases...) }

// randomCalls sends a burst of calls to one database.
func (w *world) randomCalls() {
	db := w.anyDatabase()
	// Each database falls quiet now and then, for long enough to sleep.
	if !db.founded || (uint64(w.now/time.Second)+3*db.id)%16 >= 13 {
		return
	}
	for range pick(w.rng, 1, 1, 1, 4) {
		w.request(db, call{write: !w.oneIn(3)})
	}
}

// request routes a call, whose done may be nil.
func (w *world) request(db *database, c call) {
	w.route(db, func(n *node, done func(error)) {
		n.submit(db, call{c.write, c.size, done, c.instead})
	}, c.done)
}

// route tries something at the likely leader and follows hints, as a router would. Sometimes it
// starts anywhere, so that deposed leaders get calls too.
func (w *world) route(db *database, try func(*node, func(error)), done func(error)) *trip {
	t := new(trip)
	var attempt func(n *node, hops int)
	attempt = func(n *node, hops int) {
		t.node, t.process = n, n.process
		try(n, func(err error) {
			var redirect *multiraft.NotLeaderError
			if errors.As(err, &redirect) && redirect.Leader != "" && hops > 0 {
				t.node = nil
				w.after(w.around(w.latency), func() { attempt(w.node(redirect.Leader), hops-1) })
				return
			}
			if t.over, db.lastLeader = true, nil; err == nil {
				db.lastLeader = n
			}
			if done != nil {
				done(err)
			}
		})
	}
	if db.lastLeader == nil || w.oneIn(2) {
		attempt(w.anyNode(), 2)
	} else {
		attempt(db.lastLeader, 2)
	}
	return t
}

// A trip is a call on its way to a leader.
type trip struct {
	node    *node // nil between two
	process *process
	over    bool
}

// pending reports whether the call may yet take effect. A process that dies answers nothing.
func (t *trip) pending() bool { return !t.over && (t.node == nil || t.node.process == t.process) }

func (n *node) submit(db *database, c call) {
	up := n.call(func(p *process) {
		s := p.sessions[db]
		if s == nil {
			s = &session{p: p, db: db}
			p.sessions[db] = s
		}
		s.queue = append(s.queue, c)
		s.schedule()
	})
	if !up {
		c.done(errDown)
	}
}

func (s *session) schedule() {
	if !slices.Contains(s.p.ready, s) {
		s.p.ready = append(s.p.ready, s)
		s.p.wakeIn(0)
	}
}

func (s *session) serve() {
	for len(s.queue) > 0 && !s.waiting && s.p.alive() {
		if s.proposer == nil || s.proposer.Lost() {
			s.lead()
			return
		}
		if s.p.node.readsHang {
			s.hang()
			return
		}
		c := s.queue[0]
		s.queue = s.queue[1:]
		if err := s.run(c); err != nil {
			s.finish(c, err)
		}
	}
	w, served := s.db.w, s.served
	w.after(w.aroundMillis(30, 1000), func() {
		if s.served == served && !s.waiting {
			s.release()
		}
	})
}

// hang holds the session's calls up until its node can read again.
func (s *session) hang() {
	w := s.db.w
	if s.waiting = s.p.node.readsHang && s.p.alive(); !s.waiting {
		s.schedule()
		return
	}
	if s.p.readingSince == 0 {
		s.p.readingSince = w.now
	}
	w.after(50*time.Millisecond, s.hang)
}

func (s *session) lead() {
	s.waiting, s.proposer = true, nil
	answered := s.p.ask("Lead")
	lost := func() { s.db.w.mark("proposer lost") }
	s.p.Post(func() {
		s.p.engine.Lead(s.db.id, lost, func(t *multiraft.Proposer, err error) {
			if s.waiting, s.proposer = false, t; !answered() {
				return
			}
			if err == nil {
				t.Hold(s.db.w.oneIn(10))
				s.schedule()
				return
			}
			queue := s.queue
			s.queue = nil
			for _, c := range queue {
				s.finish(c, err)
			}
		})
	})
}

func (s *session) release() {
	if s.proposer != nil {
		s.proposer.Release()
		s.proposer = nil
	}
}

// run starts a call, or returns why it did not.
func (s *session) run(c call) error {
	w, db, t := s.db.w, s.db, s.proposer
	if err := cmp.Or(t.Admit(c.write), t.AdmitSize(c.size)); err == multiraft.ErrDiskFull {
		return errNotAdmitted
	} else if err != nil {
		return err
	}
	s.served++
	if c.instead != nil {
		c.instead(s, c)
		return nil
	}
	asked := s.p.inquire(db)
	began, revoked := db.moment(), t.Settings().NotBefore
	from := w.rng.Int64N(int64(w.fileSize))
	v, err := db.identify(t.Head(), from, from+pick[int64](w.rng, 100, 100, 1<<30))
	var delta []byte
	switch {
	case err != nil:
	case t.Head().Size() > int64(len(v.content)) && t.AdmitInPlace() == nil:
		if err = s.tidy(c, v); err == nil {
			return nil
		}
	case s.stages(c, v):
		if err = s.stage(c, v, began); err == nil {
			return nil
		}
	case c.write:
		v, err = s.change(t.Head(), v, c.size)
		delta = t.Head().Seal()
	}
	if err != nil {
		if !s.excuses(err) {
			w.failf("files: the leader's view of %s on %s failed: %v", db.name, s.p.node.name, err)
		}
		s.release()
		return err
	}
	if len(delta) > w.limits.Piece {
		w.mark("write in several pieces")
	}
	if c.write && w.oneIn(20) || len(delta) > 4*w.limits.Piece {
		w.delicate(s.p.node, "delicate: write in flight")
	}
	w.tracef("%s runs %s: %v, writing: %v", s.p.node.name, db.name, v, c.write)
	if c.write && w.inquires {
		s.encloseReceipt(v, began)
	}
	s.commit(t, delta, func(err error) {
		if err == nil && !c.write && !s.p.heardQuorum(asked) {
			w.failf("quorum: %s answered a read of %s on its own word", s.p.node.name, db.name)
		}
		if err == nil && revoked < began.revoked {
			w.failf("linearizability: %s ran a call under old settings", db.name)
		}
		s.judge(c, v, began, err)
		if s.finish(c, err); err == nil {
			s.p.panicInCallback(db)
		}
	})
	return nil
}

// commit sometimes dawdles, like a thread that has lost its processor with a delta in its hands.
func (s *session) commit(t *multiraft.Proposer, delta []byte, done func(error)) {
	commit := func() {
		answered := s.p.ask("Commit")
		lent := slices.Clone(delta)
		t.Commit(lent, func(err error) {
			clear(lent) // a database uses the memory again
			if answered() {
				done(err)
			}
		})
	}
	w := s.db.w
	if w.provoked == nil || !w.oneIn(100) {
		commit()
		return
	}
	s.waiting = true
	w.delicate(s.p.node, "delicate: commit held up")
	w.after(w.around(time.Second), func() {
		s.waiting = false
		commit()
		s.schedule()
	})
}

func (s *session) judge(c call, v *version, began moment, err error) {
	w, db := s.db.w, s.db
	w.tracef("%s answers %s: %v: %v", s.p.node.name, db.name, v, err)
	switch {
	case err == nil:
		began.history.observe(v, began)
		if c.write && w.crashOnAck {
			w.blackoutNow()
		}
	case !c.write:
	case errors.Is(err, multiraft.ErrUnknown):
		v.unknown = true
	default:
		db.refuse(v)
	}
}

// change makes a random write on the head or its draft, and returns the version which that then shows.
func (s *session) change(file target, parent *version, size int) (*version, error) {
	w, head := s.db.w, s.proposer.Head()
	content := bytes.Clone(parent.content)
	resize := func(size int) {
		kept := min(size, len(content))
		content = append(content[:kept], make([]byte, size-kept)...)
	}
	var errs []error
	write := func(data []byte, at int) {
		_, err := file.WriteAt(data, int64(at))
		errs = append(errs, err)
	}
	if size == stampOnly {
		v := s.db.derive(parent, content)
		write(content[:stampSize], 0)
		return v, errors.Join(errs...)
	}
	if size == everyBlock {
		for at := 2048; at < len(content); at += 4096 {
			content[at]++
		}
		v := s.db.derive(parent, content)
		for at := 2048; at < len(content); at += 4096 {
			write(content[at:at+1], at)
		}
		write(content[:stampSize], 0)
		return v, errors.Join(errs...)
	}
	if w.oneIn(10) && file == target(head) { // a transaction that rolls back
		write(w.noise(w.writeSize), w.rng.IntN(w.fileSize))
		head.Undo()
	}
	if w.oneIn(15) {
		resize(w.rng.IntN(w.fileSize))
		errs = append(errs, file.Truncate(int64(len(content))))
	}
	if size == 0 && parent.depth%3 == 0 && len(content) > 2*movedBytes {
		// Bytes change places, as in a B-tree, so that the delta copies and must be applied only once.
		a := int(parent.depth) * 1009 % (len(content)/2 - movedBytes + 1)
		b := a + len(content)/2
		first := bytes.Clone(content[a:][:movedBytes])
		copy(content[a:], content[b:][:movedBytes])
		copy(content[b:], first)
		write(content[a:][:movedBytes], a)
		write(first, b)
	}
	if size == 0 {
		if size = 1 + w.rng.IntN(min(w.writeSize, w.fileSize)); w.oneIn(25) {
			size = 1 + w.rng.IntN(w.fileSize)
		}
	}
	at := w.rng.IntN(max(w.fileSize-size, 0) + 1)
	resize(max(len(content), at+size, stampSize))
	copy(content[at:], w.noise(size))
	v := s.db.derive(parent, content)
	write(content[at:at+size], at)
	write(content[:stampSize], 0)
	err := errors.Join(errs...)
	if err != nil {
		head.Undo()
	}
	return v, err
}

const movedBytes = 600

// everyBlock is the size of a write that changes one byte of each, as an UPDATE of a column does.
const everyBlock = -1

// stampOnly is the size of a write that is sure to be small. Any other may also cut the file short.
const stampOnly = -2

func (w *world) noise(size int) []byte {
	data, state := make([]byte, size), w.rng.Uint32()
	for i := range data {
		state = state*1664525 + 1013904223
		data[i] = byte(state >> 24)
	}
	return data
}

// errNotAdmitted is what a database tells its client of a call that a full disk kept from beginning.
var errNotAdmitted = errors.Join(multiraft.ErrDiskFull, multiraft.ErrNotApplied)

var outcomes = map[error]string{
	nil:                     "acknowledged",
	multiraft.ErrNotApplied: "not applied",
	multiraft.ErrUnknown:    "unknown",
	multiraft.ErrNoQuorum:   "refused: no quorum",
	multiraft.ErrDiskFull:   "refused: disk full",
	errNotAdmitted:          "refused: disk full",
	multiraft.ErrOverloaded: "refused: overloaded",
	multiraft.ErrDeleted:    "refused: deleted",
}

func (s *session) finish(c call, err error) {
	kind := "read "
	if c.write {
		kind = "write "
	}
	if outcome, ok := outcomes[err]; ok {
		s.db.w.mark(kind + outcome)
	} else {
		s.db.w.tracef("%s turns %s away: %v", s.p.node.name, s.db.name, err)
	}
	c.done(err)
}
