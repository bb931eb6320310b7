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

	// So much is inside at once, and always one. A body may be waiting for its client, a lock or another node. So it no longer
	// counts if a piece of it takes readTime to arrive, or its answer takes workTime for each maxInside. But it may
	// as well be this node that is slow, so a body that goes on arriving must be let in again.
	maxInside, piece   = 16 << 20, 4 << 20
	readTime, workTime = 100 * time.Millisecond, time.Second

	// A burst may wait, up to longLine and maxWait. But once one has waited for standsAfter, and until none has been refused
	// for as long, a body is refused if more than shortLine would go before it.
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
	clock      int64   // the latest turn that was let in
	shortUntil time.Time
	refusedTo  time.Time // the allowance for refusals is spent until then
}

// A pass is one body's place. Its methods take nil for a body that needs none.
type pass struct {
	in       *intake
	database string
	size     int64
	step     bool // it may be one of a transaction
	finishes bool // it is a step, or has been read in part
	came     time.Time
	turn     int64 // see queue
	let      chan struct{}
	expiry   *time.Timer // set once it is let in
}

func (in *intake) scaled(bytes int64) int64 { return int64(float64(bytes) * in.cpus) }

// sizesOf sums some passes by their databases.
func sizesOf(passes []*pass, counts func(*pass) bool) map[string]int64 {
	sums := map[string]int64{}
	for _, p := range passes {
		if counts(p) {
			sums[p.database] += p.size
		}
	}
	return sums
}

// queue gives a body its turn, so that databases share the intake by bytes. It comes after the others of its database,
// but one that finishes only after those that do.
func (p *pass) queue(bytes int64) {
	p.came, p.turn = time.Now(), p.in.clock
	for _, other := range p.in.line {
		if other.database == p.database && (other.finishes || !p.finishes) {
			p.turn = max(p.turn, other.turn)
		}
	}
	p.turn += bytes
}

// enter waits for a body's turn, and returns nil if it is refused.
func (in *intake) enter(database string, size int64, step bool) *pass {
	p := &pass{in: in, database: database, size: size, step: step, finishes: step}
	in.mu.Lock()
	if p.queue(size); !in.hasRoom(p) {
		in.mu.Unlock()
		return nil
	}
	if !p.await() {
		p.leave()
		return nil
	}
	return p
}

// await releases the lock, and reports whether the body was let in within maxWait.
func (p *pass) await() bool {
	p.let, p.in.line = make(chan struct{}), append(p.in.line, p)
	p.in.unlock()
	select {
	case <-p.let:
		return true
	case <-time.After(maxWait):
		return false
	}
}

func (in *intake) hasRoom(p *pass) bool {
	var ahead int64
	for database, size := range sizesOf(in.line, func(other *pass) bool { return other.turn <= p.turn }) {
		if database != p.database { // which has missed its turns, if it waits for its own room
			size = min(size, p.turn-in.clock)
		}
		ahead += size
	}
	switch {
	case p.finishes || ahead == 0 || ahead+p.size <= in.scaled(shortLine):
		return true
	case p.came.Sub(in.line[0].came) < standsAfter && p.came.After(in.shortUntil):
		return ahead+p.size <= in.scaled(longLine)
	}
	in.shortUntil = p.came.Add(standsAfter)
	return false
}

// unlock first lets in those that fit.
func (in *intake) unlock() {
	defer in.mu.Unlock()
	for p := in.next(); p != nil; p = in.next() {
		in.clock = max(in.clock, p.turn)
		p.countFor(readTime)
		close(p.let)
	}
}

// next returns the body whose turn it is, if that fits. A database that has over half of the room may be waiting for
// its own lock. So the fullest does not count against the others, nor do its waiters against its transaction's step.
func (in *intake) next() (first *pass) {
	if len(in.line) == 0 {
		return nil
	}
	heads := map[string]*pass{}
	for _, p := range in.line {
		if head := heads[p.database]; head == nil || p.finishes && !head.finishes || p.step && !head.step {
			heads[p.database] = p
		}
	}
	room := in.scaled(maxInside)
	inside := sizesOf(in.inside, func(p *pass) bool {
		head := heads[p.database]
		return p.step || head == nil || !head.step
	})
	for _, p := range in.line {
		own := inside[p.database]
		if heads[p.database] == p && (own == 0 || own+p.size <= room) && (first == nil || p.turn < first.turn) {
			first = p
		}
	}
	if first == nil || len(inside) == 0 {
		return first
	}
	var all, excused int64
	for database, size := range inside {
		if all += size; database != first.database && size > room/2 {
			excused = max(excused, size)
		}
	}
	if all-excused+first.size > room {
		return nil
	}
	return first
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

// countFor needs the lock.
func (p *pass) countFor(d time.Duration) {
	in := p.in
	if in.line, in.inside = p.outOf(in.line), append(p.outOf(in.inside), p); p.expiry == nil {
		p.expiry = time.AfterFunc(d, p.expire)
	} else {
		p.expiry.Reset(d)
	}
}

func (p *pass) expire() {
	p.in.mu.Lock()
	defer p.in.unlock()
	p.in.inside = p.outOf(p.in.inside)
}

// renew has a body count for some time, which may first have to be let in again. It is too late to refuse it.
func (p *pass) renew(size int64, d time.Duration) {
	if p == nil {
		return
	}
	p.in.mu.Lock()
	if p.size = size; !slices.Contains(p.in.inside, p) {
		p.finishes = true
		p.queue(piece)
		p.await()
		p.in.mu.Lock()
	}
	p.countFor(d)
	p.in.unlock()
}

// arrived says that all of the body has been read, and how large it is.
func (p *pass) arrived(size int64) {
	p.renew(size, workTime*time.Duration(max(size, maxInside))/maxInside)
}

// leave may be repeated.
func (p *pass) leave() {
	if p == nil {
		return
	}
	in := p.in
	in.mu.Lock()
	defer in.unlock()
	if in.inside, in.line = p.outOf(in.inside), p.outOf(in.line); p.expiry != nil {
		p.expiry.Stop()
	}
}
