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
//   - Calls pile up once they have been held up faster than those were served, for some seconds on end. Those of a job that
//     starts many at once, or has a fixed number of workers, never do.
//   - If overload piles them up, all calls are over budget for a while. If an outage does, only those that join that pile are.
//   - Overload holds such a call for only a short time, and a database gets one repeat of them for each success.
//   - A database that has served nobody for some seconds gets one attempt at a time, however many calls wait for it.
//
// See journal/decisions/retry-budget.md.
const (
	firstPause, maxPause = 4 * time.Millisecond, 400 * time.Millisecond
	// maxOverloadPause bounds the doubling, and not what a node asks for.
	maxOverloadPause = 2 * time.Second

	// So many seconds of piling up spend the budget. It stays so for spentFor, in which the backlog goes.
	secondsToSpend, spentFor = 4, 15 * time.Second
	// After maxSpent it lapses, to see whether calls still pile up. Fixed workers that give up and return look as if they did.
	maxSpent = time.Minute
	// Calls that wait merely for their turn to be sent, as an import's do, spend it only after so many seconds, and with
	// so many seconds of work. That alone would not do, since a program that is busy starting calls serves few.
	secondsToImport, maxBacklog = 15, 30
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

// counts are of the calls that were held up, by a failure or in a line, and of such calls that were served.
type counts struct{ seconds, heldUp, served int }

// A client has one pile for the calls that overload holds up, and one for those that an outage does.
type pile struct {
	mu          sync.Mutex
	second      time.Time // when the latest counts began
	latest, run counts    // the latter of the seconds on end in which calls have piled up
	isPressed   bool
	// rate is that of the calls which have spent the budget. Far fewer do not keep it so, since they may be just those that gave up.
	rate                   int
	spentSince, spentUntil time.Time
}

// count reports whether calls pile up.
func (p *pile) count(heldUp, served int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.Sub(p.second) >= time.Second {
		p.judge(now)
		p.second, p.latest = now, counts{}
	}
	p.latest.heldUp += heldUp
	p.latest.served += served
	return p.run.seconds >= secondsToSpend
}

// judge takes in the latest second.
func (p *pile) judge(now time.Time) {
	isSpent, latest := now.Before(p.spentUntil), p.latest
	if !isSpent {
		p.spentSince, p.rate = now, 0
	}
	if now.Sub(p.spentSince) >= maxSpent {
		p.run, p.spentUntil = counts{}, now
		return
	} else if latest.heldUp <= max(1+latest.served*3/2, p.rate/2) || now.Sub(p.second) > spentFor {
		p.run, p.isPressed = counts{}, p.isPressed && isSpent
		return
	}
	run := counts{p.run.seconds + 1, p.run.heldUp + latest.heldUp, p.run.served + latest.served}
	mayBeImport := run.seconds < secondsToImport || (run.heldUp-run.served)*run.seconds <= maxBacklog*run.served
	if p.run = run; run.seconds < secondsToSpend || mayBeImport && !p.isPressed {
		return
	}
	if p.isPressed, p.spentUntil = true, now.Add(spentFor); !isSpent {
		p.rate = min(latest.heldUp, run.heldUp/run.seconds)
	}
}

// press notes that a call waits for more than its turn to be sent: an attempt has failed, or it needs the write lock.
func (p *pile) press() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isPressed = true
}

func (p *pile) isSpent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.spentUntil)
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

func (p *pace) isFailing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.failingSince.IsZero() && time.Since(p.asked) <= awayAfter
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

// takeRation reports whether a repeat after overload may go now, for a call that is over budget.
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
	pile          *pile // that has counted it
	isSurplus     bool  // an outage had piled calls up before it
	turn          int   // of its latest attempt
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

func (c *call) noteHeldUp(byOutage bool) {
	if h := &c.hold; h.pile == nil && !c.finishes() {
		if h.pile = &c.client.overload; byOutage {
			h.pile = &c.client.outage
		}
		h.isSurplus = h.pile.count(1, 0) && byOutage
	}
}

func (c *call) noteServed() {
	if c.pace().noteServed(); c.hold.pile != nil {
		c.hold.pile.count(0, 1)
	}
}

func (c *call) isOverBudget() bool { return c.hold.isSurplus || c.client.overload.isSpent() }

// nextPause returns how long to wait before the next attempt, unless it is to give up.
func (c *call) nextPause() (_ time.Duration, goesOn bool) {
	c.noteHeldUp(c.askedWait() == 0)
	h := &c.hold
	if c.askedWait() == 0 {
		c.client.outage.press()
		h.pauses++
		return pause(h.pauses), true
	}
	c.client.overload.press()
	if h.overloads++; h.overloads == 1 {
		h.overloadSince = time.Now()
	}
	p := overloadPause(c.last.wait, h.overloads)
	return p, !c.givesUpAfter(time.Since(h.overloadSince) + p)
}

// givesUpAfter takes how long overload holds the call. One that may have been applied goes on, to find out.
func (c *call) givesUpAfter(held time.Duration) bool {
	return held > maxHold && !(c.doubt && c.commits) && !c.finishes() && c.isOverBudget()
}

// errOverBudget is not retryable, or [Retry] would go on in the call's place.
func errOverBudget(why string) *Error {
	return &Error{Outcome: ErrNotApplied, Code: hrana.CodeNotApplied, Message: "gave up early, since calls come faster than the cluster serves them: " + why}
}

// maySend reports whether the call may make an attempt now.
func (c *call) maySend() bool {
	if c.finishes() {
		return true
	} else if c.askedWait() > 0 && c.isOverBudget() {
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
	return len(c.body) > largeBody && !c.finishes() && (c.hold.overloads > 0 || c.client.overload.isSpent() || c.client.outage.isSpent())
}
