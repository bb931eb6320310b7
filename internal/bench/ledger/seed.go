package ledger

import (
	"fmt"
	"iter"
	"strings"
	"sync"
)

// The statements of a posting and of a balance read.
const (
	InsertEntry = "INSERT INTO entries(ref, posted_at, memo) VALUES (?, ?, ?)"
	InsertLine  = "INSERT INTO lines(entry_id, account_id, amount) " +
		"VALUES ((SELECT max(id) FROM entries), ?, ?)"
	UpdateBalance = "UPDATE accounts SET balance = balance + ? WHERE id = ?"
	ReadBalance   = "SELECT balance FROM accounts WHERE id = ?"
)

const (
	bytesPerPosting = 215 // measured, indexes included
	seedKey         = 0   // all firms start with a prefix of the same postings
	// SeedTime is posted_at in seeded entries, in Unix milliseconds.
	SeedTime = 1_790_000_000_000
)

// Seed yields the n postings that a database starts with, and their entry ids.
func Seed(n int) iter.Seq2[int64, Posting] {
	return func(yield func(int64, Posting) bool) {
		for i := 0; i < n && yield(int64(i+1), newPosting(seedKey, uint32(i))); i++ {
		}
	}
}

// Balances holds each account's balance by id.
type Balances [Accounts + 1]int64

var openings sync.Map // postings seeded → *Balances; one entry per size class

// Opening returns the balances after the first n seeded postings.
func Opening(n int) Balances {
	if b, ok := openings.Load(n); ok {
		return *b.(*Balances)
	}
	b := new(Balances)
	for _, p := range Seed(n) {
		b[p.Debit] += p.Amount
		b[p.Credit] -= p.Amount
	}
	openings.Store(n, b)
	return *b
}

// AccountsSQL returns the statement that opens the accounts of a firm seeded with n postings.
func AccountsSQL(n int) string {
	var rows []string
	opening := Opening(n)
	for id := 1; id <= Accounts; id++ {
		rows = append(rows, fmt.Sprintf("(%d,'%d','Account %d',%d)", id, 1000+id, id, opening[id]))
	}
	return "INSERT INTO accounts VALUES " + strings.Join(rows, ",")
}
