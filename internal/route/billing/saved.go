package billing

import (
	"bytes"
	"encoding/gob"

	"github.com/flotilla-db/flotilla/internal/database"
)

// A savedBook is what a stop leaves of a Book for the next start. Attempts keep their numbers, which no process reuses.
type savedBook struct {
	Owed     map[string][]Verdict
	Bills    map[string][]savedBill
	PassedOn map[database.Origin]database.Origin
}

type savedBill struct {
	Attempt, Group            uint64
	RowsWritten, RowsReturned int64
	Counted                   bool
}

// Save returns the verdicts that it owes and the bills that may yet get one, for [Book.Load].
func (b *Book) Save() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	saved := savedBook{b.owed, map[string][]savedBill{}, map[database.Origin]database.Origin{}}
	for node, a := range b.accounts {
		for _, p := range a.pages {
			for _, e := range p.bills {
				saved.Bills[node] = append(saved.Bills[node], savedBill{e.attempt, e.group, e.rowsWritten, e.rowsReturned, e.counted})
			}
			for attempt, as := range p.passedOn {
				saved.PassedOn[database.Origin{Node: node, Attempt: attempt}] = as
			}
		}
	}
	if len(saved.Owed)+len(saved.Bills)+len(saved.PassedOn) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	gob.NewEncoder(&encoded).Encode(saved) // of numbers and strings
	return encoded.Bytes()
}

// Load takes in what an earlier process has saved.
func (b *Book) Load(encoded []byte) error {
	var saved savedBook
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&saved); err != nil {
		return err
	}
	for from, as := range saved.PassedOn {
		b.PassedOn(from, as, 0)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for node, verdicts := range saved.Owed {
		for _, v := range verdicts {
			b.owe(node, v)
		}
	}
	for node, bills := range saved.Bills {
		for _, e := range bills {
			b.keep(node, bill{e.Attempt, e.Group, e.RowsWritten, e.RowsReturned, e.Counted}, 0)
		}
	}
	return nil
}
