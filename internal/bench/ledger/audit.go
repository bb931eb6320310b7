package ledger

import (
	"fmt"
	"slices"
	"sort"
)

// A Query runs a statement that returns one text value on the firm's database. NULL is "".
type Query func(sql string) (string, error)

// Checked counts what an audit found to be right.
type Checked struct {
	Acknowledged   int64 `json:"acknowledged"`    // each is there exactly once
	Refused        int64 `json:"refused"`         // none is there
	Unknown        int64 `json:"unknown"`         // each is there wholly or not at all
	UnknownApplied int64 `json:"unknown_applied"` // those of Unknown that are there
	Reads          int64 `json:"reads"`
	Reports        int64 `json:"reports"`
}

// Add adds other to c.
func (c *Checked) Add(other Checked) {
	c.Acknowledged += other.Acknowledged
	c.Refused += other.Refused
	c.Unknown += other.Unknown
	c.UnknownApplied += other.UnknownApplied
	c.Reads += other.Reads
	c.Reports += other.Reports
}

// Audit holds the firm's database to the firm's history, and returns the first discrepancy.
// Entry ids give the order in which the database applied the postings. The audit replays them
// in that order, and requires it to be a linearization of every posting and read of the run.
// Stock is used only if the firm ran reports.
func (f *Firm) Audit(query Query, stock *Stock) (Checked, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wrong != nil {
		return Checked{}, fmt.Errorf("wrong answer: %w", f.wrong)
	}
	books, err := fetchBooks(query, f.Seeded)
	if err != nil {
		return Checked{}, err
	}
	r := replay{firm: f, balances: Opening(f.Seeded), stored: make([]bool, len(f.postings))}
	r.lastEntry, r.saw = int64(f.Seeded), make(map[uint32]int64, len(f.inside))
	for _, read := range f.inside {
		r.saw[read.seq] = read.balance
	}
	for _, e := range books.entries {
		if err := r.apply(e); err != nil {
			return Checked{}, fmt.Errorf("entry %d (%s) %w", e.id, e.ref, err)
		}
	}
	for id, balance := range books.balances {
		if balance != r.balances[id] {
			return Checked{}, fmt.Errorf("the books do not balance: account %d holds %d, "+
				"its lines add up to %d", id, balance, r.balances[id])
		}
	}
	checked, err := r.checkOutcomes()
	if err != nil {
		return Checked{}, err
	}
	if err := r.checkReads(); err != nil {
		return Checked{}, err
	}
	return checked, r.checkReports(books.entries, stock)
}

// A replay is the state of a firm's books after some of its stored entries.
type replay struct {
	firm      *Firm
	balances  Balances
	stored    []bool // by sequence number
	lastSent  uint32 // when the latest of our postings so far was sent; 0 before the first
	changes   [Accounts + 1][]change
	lastEntry int64
	entries   []change         // of lastEntry
	saw       map[uint32]int64 // by sequence number, what a posting read in its transaction
	scratch   []byte
}

// A change is one posting's effect on one value, such as an account's balance.
type change struct {
	before   int64
	sent     uint32 // the latest send among this posting and all before it: never decreases
	answered uint32 // closeHistory lowers it to the earliest answer of this and all later changes
}

func (r *replay) apply(e entry) error {
	if e.count != 2 || e.lines[0].amount != -e.lines[1].amount {
		return fmt.Errorf("has %d lines, not two opposite ones", e.count)
	}
	if err := r.match(e); err != nil {
		return err
	}
	for _, l := range e.lines {
		r.balances[l.account] += l.amount
	}
	r.lastEntry = e.id
	return nil
}

// match finds the posting that made e, and records the changes that it is about to make.
func (r *replay) match(e entry) error {
	seq := seqOf(e.ref)
	p := newPosting(r.firm.key, seq)
	r.scratch = p.AppendMemo(p.AppendRef(r.scratch[:0]))
	ref, memo := r.scratch[:36], r.scratch[36:]
	switch {
	case int(seq) >= len(r.stored) || string(ref) != e.ref:
		if r.firm.Reused && r.lastSent == 0 {
			return nil
		}
		return fmt.Errorf("was never sent")
	case r.stored[seq]:
		return fmt.Errorf("is a duplicate")
	case string(memo) != e.memo || e.lines != [2]line{{p.Debit, p.Amount}, {p.Credit, -p.Amount}}:
		return fmt.Errorf("differs from what was sent")
	case r.firm.postings[seq].answered < r.lastSent:
		return fmt.Errorf("is out of order: it follows a posting sent after it was acknowledged")
	}
	if saw, read := r.saw[seq]; read && saw != r.balances[p.Debit] {
		return fmt.Errorf("was not isolated: its transaction read %d, and wrote when the account "+
			"held %d", saw, r.balances[p.Debit])
	}
	a := r.firm.postings[seq]
	r.stored[seq], r.lastSent = true, max(r.lastSent, a.sent)
	r.entries = append(r.entries, change{r.lastEntry, r.lastSent, a.answered})
	for _, l := range e.lines {
		c := change{r.balances[l.account], r.lastSent, a.answered}
		r.changes[l.account] = append(r.changes[l.account], c)
	}
	return nil
}

func (r *replay) checkOutcomes() (Checked, error) {
	c := Checked{Reads: int64(len(r.firm.reads)), Reports: int64(len(r.firm.reports))}
	ref := func(seq int) []byte { return newPosting(r.firm.key, uint32(seq)).AppendRef(nil) }
	for seq, a := range r.firm.postings {
		switch stored := r.stored[seq]; {
		case a.outcome == OK && !stored:
			return c, fmt.Errorf("acknowledged posting %s is lost", ref(seq))
		case a.outcome == OK:
			c.Acknowledged++
		case a.outcome != Unknown && stored:
			return c, fmt.Errorf("refused posting %s was applied", ref(seq))
		case a.outcome != Unknown:
			c.Refused++
		case stored:
			c.UnknownApplied++
			fallthrough
		default:
			c.Unknown++
		}
	}
	return c, nil
}

// closeHistory readies a value's changes for between, given what it was in the end.
func closeHistory(changes []change, final int64) []change {
	for i := len(changes) - 2; i >= 0; i-- {
		changes[i].answered = min(changes[i].answered, changes[i+1].answered)
	}
	return append(changes, change{final, never, never})
}

// between returns the changes before which a read may have taken place: after all that was
// acknowledged before the read was sent, and nothing that was sent after the read was answered.
func between(history []change, sent, answered uint32) []change {
	lo := sort.Search(len(history), func(i int) bool { return history[i].answered > sent })
	hi := sort.Search(len(history), func(i int) bool { return history[i].sent > answered })
	return history[lo : hi+1]
}

// checkReads requires each read to have returned a balance that its account had meanwhile.
func (r *replay) checkReads() error {
	for id, changes := range r.changes {
		r.changes[id] = closeHistory(changes, r.balances[id])
	}
	for _, read := range r.firm.reads {
		history := r.changes[read.account]
		during := between(history, read.sent, read.answered)
		seen := func(c change) bool { return c.before == read.balance }
		if slices.ContainsFunc(during, seen) {
			continue
		}
		kind := "wrong"
		if i := slices.IndexFunc(history, seen); i >= 0 && history[i].answered <= read.sent {
			kind = "stale"
		}
		return fmt.Errorf("%s read: account %d returned %d when it held %d",
			kind, read.account, read.balance, during[0].before)
	}
	return nil
}
