package memory

import "sync"

// Loans are those of an Account to many borrowers, each of which is judged by all that it holds. They are safe for
// concurrent use.
type Loans[Borrower comparable] struct {
	account *Account

	mu   sync.Mutex
	held map[Borrower]int64 // no zeros
}

// NewLoans returns some of which nobody holds any.
func NewLoans[B comparable](a *Account) *Loans[B] { return &Loans[B]{account: a, held: map[B]int64{}} }

// Borrow is [Account.Borrow].
func (l *Loans[B]) Borrow(who B, more int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	lent := l.account.Borrow(l.held[who], more)
	if lent {
		l.add(who, more)
	}
	return lent
}

// Book is [Account.Book].
func (l *Loans[B]) Book(who B, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account.Book(bytes)
	l.add(who, bytes)
}

// Repay is [Account.Repay].
func (l *Loans[B]) Repay(who B, bytes int64) { l.Book(who, -bytes) }

// Held returns what one of them has.
func (l *Loans[B]) Held(who B) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held[who]
}

func (l *Loans[B]) add(who B, bytes int64) {
	if l.held[who] += bytes; l.held[who] == 0 {
		delete(l.held, who)
	}
}
