package flotilla

import (
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Retries must not keep a cluster overloaded once the cause has gone. All clients follow this rule:
//
//   - A call that a node refuses for overload waits as long as the node says, and twice as long each further time.
//   - A client's budget is spent once its calls have been held up faster than those were served, for some seconds on end.
//     A job that starts many calls at once, or has a fixed number of workers, never spends it.
//   - While it is spent, overload holds a call for only a short time, and a database gets one repeat for each success.
//   - A database that has served nobody for some seconds gets one attempt at a time, however many calls wait for it.
//
// See journal/decisions/retry-budget.md.
const (
	firstPause, maxPause = 4 * time.Millisecond, 400 * time.Millisecond
	// maxOverloadPause bounds the doubling, and not what a node asks for.
	maxOverloadPause = 2 * time.Second

	// So many seconds of piling up spend the budget. It stays so for spentFor, in which the nodes return from an outage.
	secondsToSpend, spentFor = 4, 15 * time.Second
	// After maxSpent it lapses, to see whether calls still pile up. Fixed workers that give up and return look as if they did.
	maxSpent = time.Minute
	// maxHold is that short time.
	maxHold = 3 * time.Second
	// maxCredit is how many successes a database can save up. Without any, it gets a repeat every overloadGap.
	maxCredit, overloadGap = 10, time.Second
	// A database counts as away after longer than any failover. Its repeats are then awayGap apart, and any attempt
	// waits up to askingGap for the last, which may hold a connection to a node that is well.
	awayAfter, awayGap, askingGap = 3 * time.Second, 100 * time.Millisecond, time.Second

	// After a refusal for overload, another node would only pass the call on. Yet one attempt in so many goes there,
	// since the node that refuses may have lost its cluster.
	elsewhereEvery = 3

	// A larger body waits for a node's consent, if that is likely to refuse it, and is not sent twice for a mere stall.
	largeBody = 256 << 10
)

// pause returns how long to wait after so many failures.
func pause(failures int) time.Duration {
	p := min(firstPause<<min(failures-1, 16), maxPause)
	return p/2 + rand.N(p/2)
}

// overloadPause returns how long to wait for the nth time, if a node has asked for so long.
func overloadPause(asked time.Duration, n int) time.Duration {
	p := max(asked, min(asked<<min(n-1, 16), maxOverloadPause))
	return p/2 + rand.N(p)
}

// askedWait returns zero unless the answer is a refusal for overload. A node of release 0.2 marks none.
func askedWait(h http.Header) time.Duration {
	text := h.Get("Flotilla-Wait")
	if text == "" {
		return 0
	}
	milliseconds, _ := strconv.ParseUint(text, 10, 16) // zero if it is malformed, and about a minute if it is larger
	return time.Duration(milliseconds) * time.Millisecond
}

// A budget is a client's. It counts the calls that are held up, by a failure or in a line, and those of them that are then served.
type budget struct {
	mu                     sync.Mutex
	second                 time.Time // when the counts began
	heldUp, served         int
	pilingUp               int // for so many seconds on end
	spentSince, spentUntil time.Time
}

func (b *budget) count(heldUp, served int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); now.Sub(b.second) >= time.Second {
		if !now.Before(b.spentUntil) {
			b.spentSince = now
		}
		if b.pilingUp++; now.Sub(b.spentSince) >= maxSpent {
			b.pilingUp, b.spentUntil = 0, now
		} else if b.heldUp <= 1+b.served*3/2 {
			b.pilingUp = 0
		} else if b.pilingUp >= secondsToSpend {
			b.spentUntil = now.Add(spentFor)
		}
		b.second, b.heldUp, b.served = now, 0, 0
	}
	b.heldUp, b.served = b.heldUp+heldUp, b.served+served
}

func (b *budget) isSpent() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.spentUntil)
}

// A pace is that of one database's reads, or of its other calls, which a full disk or a lock can stop by themselves.
type pace struct {
	line line

	mu           sync.Mutex
	credit       int
	rationed     time.Time // when a repeat after overload last went
	failingSince time.Time // zero if its leader has answered the last attempt
	asked        time.Time // when one last began or failed since then
	turn         int       // counts those that began
	isAsking     bool      // the last of them is under way
}

func (p *pace) noteServed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit, p.failingSince = min(p.credit+1, maxCredit), time.Time{}
}

func (p *pace) noteFailed(turn int, isOverload bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.asked, p.isAsking = time.Now(), p.isAsking && turn != p.turn; isOverload {
		p.failingSince = time.Time{}
	} else if p.failingSince.IsZero() {
		p.failingSince = p.asked
	}
}

// takeTurn reports whether an attempt may go now, as far as the database may be away.
func (p *pace) takeTurn(isRepeat bool) (turn int, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failingSince.IsZero() {
		return 0, true
	}
	switch since := time.Since(p.asked); {
	case since > awayAfter: // nobody has asked, so nothing is known
		p.failingSince = time.Time{}
	case time.Since(p.failingSince) < awayAfter:
	case p.isAsking && since < askingGap, isRepeat && since < awayGap:
		return 0, false
	}
	p.asked, p.isAsking, p.turn = time.Now(), true, p.turn+1
	return p.turn, true
}

// takeRation reports whether a repeat after overload may go now, while the budget is spent.
func (p *pace) takeRation() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.credit == 0 && time.Since(p.rationed) < overloadGap {
		return false
	}
	p.credit, p.rationed = max(p.credit-1, 0), time.Now()
	return true
}

// A hold is what a call keeps of all this.
type hold struct {
	isCounted     bool
	turn          int // of its latest attempt
	pauses        int
	overloadSince time.Time
	overloads     int // the pauses for that
}

// finishes reports whether the request is part of an open transaction. The budget never holds that back.
func (k kind) finishes() bool { return k.once || k.endsTransaction }

func (c *call) pace() *pace {
	if c.kind == kindRead || c.begins && !c.takesLock() {
		return &c.readPace
	}
	return &c.writePace
}

// askedWait is that of the last attempt that failed.
func (c *call) askedWait() time.Duration {
	if c.last == nil {
		return 0
	}
	return c.last.wait
}

func (c *call) noteHeldUp() {
	if !c.hold.isCounted && !c.finishes() {
		c.hold.isCounted = true
		c.client.budget.count(1, 0)
	}
}

func (c *call) noteServed() {
	if c.pace().noteServed(); c.hold.isCounted {
		c.client.budget.count(0, 1)
	}
}

// nextPause returns how long to wait before the next attempt, unless it is to give up.
func (c *call) nextPause() (_ time.Duration, goesOn bool) {
	c.noteHeldUp()
	h := &c.hold
	if c.askedWait() == 0 {
		h.pauses++
		return pause(h.pauses), true
	}
	if h.overloads++; h.overloads == 1 {
		h.overloadSince = time.Now()
	}
	p := overloadPause(c.last.wait, h.overloads)
	return p, !c.givesUpAfter(time.Since(h.overloadSince) + p)
}

// givesUpAfter takes how long overload holds the call. One that may have been applied goes on, to find out.
func (c *call) givesUpAfter(held time.Duration) bool {
	return held > maxHold && !(c.doubt && c.commits) && !c.finishes() && c.client.budget.isSpent()
}

// errOverBudget is not retryable, or [Retry] would go on in the call's place.
func errOverBudget(why string) *Error {
	return &Error{Outcome: ErrNotApplied, Code: hrana.CodeNotApplied, Message: "gave up early, since calls come faster than the cluster serves them: " + why}
}

// maySend reports whether the call may make an attempt now.
func (c *call) maySend() bool {
	if c.finishes() {
		return true
	} else if c.askedWait() > 0 && c.client.budget.isSpent() {
		return !(c.hold.overloads > 0 && c.givesUpAfter(time.Since(c.hold.overloadSince))) && c.pace().takeRation()
	}
	turn, ok := c.pace().takeTurn(c.last != nil)
	if ok {
		c.hold.turn = turn
	}
	return ok
}

// asksFirst reports whether the next attempt waits for a node's consent before it sends its body.
func (c *call) asksFirst() bool {
	return len(c.body) > largeBody && !c.finishes() && (c.hold.overloads > 0 || c.client.budget.isSpent())
}
