package admission

import (
	"slices"
	"sync"
	"time"
)

// To read and decode a large body takes milliseconds, on a goroutine that competes with the node's one worker as an
// equal. So only a few are taken in at once. The others wait unread, which costs nothing, or are refused unread.
// Sizes are for each CPU.
const (
	large      = 256 << 10
	largePause = time.Second // see [WaitHeader]

	// So much is inside at once, and always one. A body that takes longer than readTime to arrive, or than workTime to be
	// answered, is waiting for its client, a lock or another node. It no longer counts.
	maxInside          = 16 << 20
	readTime, workTime = 100 * time.Millisecond, time.Second

	// A burst may wait, up to longLine and maxWait. But once one has waited for standsAfter, and until none has been refused
	// for as long, the line is short. A database must then leave as much of it as it has.
	longLine, shortLine  = 512 << 20, 32 << 20
	maxWait, standsAfter = 15 * time.Second, 2 * time.Second

	// Many clients read no answer until they have sent all, so even a refusal costs its size. Beyond refusalRate bytes a
	// second, as from clients that repeat at once, refusals are held back.
	refusalRate, refusalBurst = 384 << 20, 250 * time.Millisecond
)

// An intake is safe for concurrent use.
type intake struct {
	cpus float64

	mu         sync.Mutex
	inside     []*pass
	line       []*pass // oldest first
	shortUntil time.Time
	refusedTo  time.Time // the allowance for refusals is spent until then
}

// A pass is one body's place. Its methods take nil for a body that needs none.
type pass struct {
	in       *intake
	database string
	size     int64
	finishes bool // it may be a step of a transaction
	came     time.Time
	let      chan struct{}
	expiry   *time.Timer // set once it is let in
}

func (in *intake) scaled(bytes int64) int64 { return int64(float64(bytes) * in.cpus) }

func sizeOf(passes []*pass, database string) (all, own int64) {
	for _, p := range passes {
		if all += p.size; p.database == database {
			own += p.size
		}
	}
	return all, own
}

// enter waits for a body's turn, and returns nil if it is refused.
func (in *intake) enter(database string, size int64, finishes bool) *pass {
	p := &pass{in: in, database: database, size: size, finishes: finishes, came: time.Now(), let: make(chan struct{})}
	in.mu.Lock()
	if !in.hasRoom(p) {
		in.mu.Unlock()
		return nil
	}
	in.line = append(in.line, p)
	in.unlock()
	select {
	case <-p.let:
		return p
	case <-time.After(maxWait):
		p.leave()
		return nil
	}
}

func (in *intake) hasRoom(p *pass) bool {
	if len(in.line) == 0 || p.finishes {
		return true
	}
	all, own := sizeOf(in.line, p.database)
	if p.came.Sub(in.line[0].came) < standsAfter && p.came.After(in.shortUntil) {
		return all+p.size <= in.scaled(longLine)
	} else if all+own+p.size <= in.scaled(shortLine) {
		return true
	}
	in.shortUntil = p.came.Add(standsAfter)
	return false
}

// unlock first lets in those that fit.
func (in *intake) unlock() {
	defer in.mu.Unlock()
	for len(in.line) > 0 {
		p := in.next()
		if all, _ := sizeOf(in.inside, ""); all > 0 && all+p.size > in.scaled(maxInside) {
			return
		}
		in.line, in.inside = p.outOf(in.line), append(in.inside, p)
		p.expiry = time.AfterFunc(readTime, p.leave)
		close(p.let)
	}
}

// next is the oldest step of a transaction, or else the oldest of a database that has none inside, or else the oldest.
func (in *intake) next() *pass {
	i := slices.IndexFunc(in.line, func(p *pass) bool { return p.finishes })
	if i < 0 {
		i = slices.IndexFunc(in.line, func(p *pass) bool {
			_, own := sizeOf(in.inside, p.database)
			return own == 0
		})
	}
	return in.line[max(i, 0)]
}

// holdBack comes before a refusal, and reports whether it has waited.
func (in *intake) holdBack(size int64) bool {
	in.mu.Lock()
	now := time.Now()
	wait := min(max(in.refusedTo.Sub(now), -refusalBurst), maxWait)
	in.refusedTo = now.Add(wait + time.Duration(size*int64(time.Second)/in.scaled(refusalRate)))
	in.mu.Unlock()
	time.Sleep(wait)
	return wait > 0
}

func (p *pass) outOf(passes []*pass) []*pass {
	return slices.DeleteFunc(passes, func(other *pass) bool { return other == p })
}

func (p *pass) change(f func(in *intake)) {
	if p != nil {
		p.in.mu.Lock()
		defer p.in.unlock()
		f(p.in)
	}
}

// arrived says that all of the body has been read, and how large it is. It counts anew, with or without room.
func (p *pass) arrived(size int64) {
	p.change(func(in *intake) {
		p.size, in.inside = size, append(p.outOf(in.inside), p)
		p.expiry.Reset(workTime)
	})
}

// leave may be repeated.
func (p *pass) leave() {
	p.change(func(in *intake) {
		if in.inside, in.line = p.outOf(in.inside), p.outOf(in.line); p.expiry != nil {
			p.expiry.Stop()
		}
	})
}
