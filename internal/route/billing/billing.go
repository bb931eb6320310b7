// Package billing has a call that took several attempts count once in its database's usage.
//
// A node counts each attempt that it answers with a response. It cannot know whether that arrives, nor, once
// it is deposed, whether its write commits. The node that took the call from the client learns both, and tells
// it. So in the end the call counts where its response came from, and its rows where that response was made.
//
// Nothing is sent while every attempt is answered.
package billing

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
)

const (
	// A node's bills are kept for the last spansKept spans in which it had any. So they outlast a partition of
	// any length, and then give its verdicts ten seconds.
	span, spansKept = 5 * time.Second, 4
	// earlyFor is how long a verdict waits for an attempt that is still on its way or running.
	earlyFor = time.Hour
	// maxOwed bounds the verdicts for one node. Further ones are dropped.
	maxOwed = 1 << 16
)

// A Verdict is what became of an attempt whose outcome was unknown.
type Verdict struct {
	Attempt uint64
	// Stands says that the client got this attempt's result, from a later one. Otherwise the call ran again.
	Stands bool
}

// A Book is one node's part. Its zero value is ready, and it is safe for concurrent use.
type Book struct {
	mu          sync.Mutex
	accounts    map[string]*account       // by the node that sent the attempts
	owed        map[string][]Verdict      // by the node that is to hear them
	corrections map[uint64]database.Usage // by group
	// unjudged has the writes of unknown outcome whose rows are counted only if a verdict comes, and when each was answered.
	unjudged map[database.Origin]time.Time
}

type account struct {
	pages [spansKept]page // the latest first
	early map[uint64]earlyVerdict
}

// A page has the attempts of one span.
type page struct {
	until    time.Duration
	bills    []bill
	passedOn map[uint64]database.Origin
}

type bill struct {
	attempt, group            uint64
	rowsWritten, rowsReturned int64
	counted                   bool
}

type earlyVerdict struct {
	stands bool
	came   time.Time
}

func (b *Book) account(node string) *account {
	if b.accounts == nil {
		b.accounts = map[string]*account{}
	}
	a := b.accounts[node]
	if a == nil {
		a = &account{early: map[uint64]earlyVerdict{}}
		b.accounts[node] = a
	}
	return a
}

func (a *account) page(now time.Duration) *page {
	if now >= a.pages[0].until {
		oldest := a.pages[spansKept-1]
		copy(a.pages[1:], a.pages[:])
		a.pages[0] = page{until: now + span, bills: oldest.bills[:0]}
	}
	return &a.pages[0]
}

// Answered notes this node's reply to an attempt. Any clock that never jumps may give now.
func (b *Book) Answered(from database.Origin, group uint64, reply *database.Reply, now time.Duration) {
	if !reply.Bill.Due {
		return
	}
	entry := bill{from.Attempt, group, reply.Bill.RowsWritten, reply.Bill.RowsReturned, reply.Status == database.OK}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.correct(b.account(from.Node), entry) {
		b.keep(from.Node, entry, now)
	}
}

func (b *Book) keep(node string, entry bill, now time.Duration) {
	p := b.account(node).page(now)
	p.bills = append(p.bills, entry)
	if entry.counted || entry.rowsWritten == 0 {
		return
	}
	if b.unjudged == nil {
		b.unjudged = map[database.Origin]time.Time{}
	}
	b.unjudged[database.Origin{Node: node, Attempt: entry.attempt}] = time.Now()
}

// Unjudged returns the writes that may have committed uncounted, and when each was answered. No verdict comes on one
// whose client was told that the outcome is unknown.
func (b *Book) Unjudged() map[database.Origin]time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.unjudged)
}

// GiveUp takes one out of those.
func (b *Book) GiveUp(attempt database.Origin) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.unjudged, attempt)
}

// PassedOn notes that an attempt has gone on to another node, under a number of this one's.
func (b *Book) PassedOn(from, as database.Origin, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.account(from.Node).page(now)
	if p.passedOn == nil {
		p.passedOn = map[uint64]database.Origin{}
	}
	p.passedOn[from.Attempt] = as
}

// correct reports whether a bill had a verdict waiting, and applies that.
func (b *Book) correct(a *account, entry bill) bool {
	v, judged := a.early[entry.attempt]
	if !judged {
		return false
	}
	delete(a.early, entry.attempt)
	var change database.Usage
	switch {
	case v.stands && entry.counted:
		change.Calls = -1
	case v.stands:
		change.RowsWritten, change.RowsReturned = entry.rowsWritten, entry.rowsReturned
	case entry.counted:
		change = database.Usage{Calls: -1, RowsWritten: -entry.rowsWritten, RowsReturned: -entry.rowsReturned}
	}
	if b.corrections == nil {
		b.corrections = map[uint64]database.Usage{}
	}
	b.corrections[entry.group] = b.corrections[entry.group].Plus(change)
	return true
}

// Owe keeps a verdict until the node that had the attempt has heard it.
func (b *Book) Owe(node string, v Verdict) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.owe(node, v)
}

func (b *Book) owe(node string, v Verdict) {
	if b.owed == nil {
		b.owed = map[string][]Verdict{}
	}
	if len(b.owed[node]) < maxOwed {
		b.owed[node] = append(b.owed[node], v)
	}
}

// Owed returns the verdicts that each node has yet to hear. They must not be changed.
func (b *Book) Owed() map[string][]Verdict {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.owed)
}

// Told notes that a node has heard what [Book.Owed] had for it.
func (b *Book) Told(node string, verdicts []Verdict) {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := b.owed[node]
	if b.owed[node] = owed[slices.Index(owed, verdicts[len(verdicts)-1])+1:]; len(b.owed[node]) == 0 {
		delete(b.owed, node)
	}
}

// Hear takes a node's verdicts on its attempts. A repeat changes nothing.
func (b *Book) Hear(from string, verdicts []Verdict) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a, now := b.account(from), time.Now()
	maps.DeleteFunc(a.early, func(_ uint64, v earlyVerdict) bool { return now.Sub(v.came) > earlyFor })
	for _, v := range verdicts {
		a.early[v.Attempt] = earlyVerdict{v.Stands, now}
	}
	for i := range a.pages {
		p := &a.pages[i]
		p.bills = slices.DeleteFunc(p.bills, func(entry bill) bool {
			judged := b.correct(a, entry)
			if judged {
				delete(b.unjudged, database.Origin{Node: from, Attempt: entry.attempt})
			}
			return judged
		})
		for _, v := range verdicts {
			if as, ok := p.passedOn[v.Attempt]; ok {
				delete(p.passedOn, v.Attempt)
				delete(a.early, v.Attempt)
				b.owe(as.Node, Verdict{as.Attempt, v.Stands})
			}
		}
	}
}

// Awaits reports whether an attempt stands whose rows are still to be counted.
func (b *Book) Awaits(attempt database.Origin) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.account(attempt.Node).early[attempt.Attempt].stands
}

// TakeCorrections returns, by group, what verdicts have added to this node's counts since the last call.
// It may be negative.
func (b *Book) TakeCorrections() (taken map[uint64]database.Usage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken, b.corrections = b.corrections, nil
	return taken
}
