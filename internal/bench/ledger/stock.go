package ledger

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	_ "github.com/mattn/go-sqlite3" // SQLite with its own files and defaults
	"golang.org/x/sys/unix"
)

// Stock says what reports must return. It rebuilds a firm's books in stock SQLite, on a copy of
// the seed file, with none of the server's code but its allocator. It is safe for concurrent use.
type Stock struct {
	seeds string
	slots chan struct{} // one for each open copy: more than there are CPUs would only take space
}

// NewStock returns a Stock that keeps seed files, and its copies of them, in a directory.
func NewStock(seeds string) *Stock {
	return &Stock{seeds, make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// stockBooks is one firm's books in stock SQLite.
type stockBooks struct {
	stock *Stock
	path  string
	db    *sql.DB
}

// configure lets package sqlite, which makes the seeds, configure the library that the two share.
// That is impossible once anything else has used it.
var configure = sync.OnceValue(func() error {
	conn, _, err := seedDatabase(0)
	if err == nil {
		conn.Close()
	}
	return err
})

func (s *Stock) open(seeded int) (_ *stockBooks, err error) {
	if err := configure(); err != nil {
		return nil, err
	}
	s.slots <- struct{}{}
	b := &stockBooks{stock: s}
	if b.path, err = s.copySeed(seeded); err == nil {
		b.db, err = sql.Open("sqlite3", b.path+"?_journal=OFF&_sync=OFF")
	}
	if err != nil {
		b.close()
		return nil, fmt.Errorf("preparing stock SQLite: %w", err)
	}
	return b, nil
}

func (s *Stock) copySeed(seeded int) (path string, err error) {
	if path, err = SeedFile(s.seeds, seeded); err != nil {
		return "", err
	}
	seed, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer seed.Close()
	file, err := os.CreateTemp(s.seeds, "stock")
	if err != nil {
		return "", err
	}
	_, err = io.Copy(file, seed)
	return file.Name(), errors.Join(err, file.Close())
}

func (b *stockBooks) close() {
	if b.db != nil {
		b.db.Close()
	}
	os.Remove(b.path)
	<-b.stock.slots
}

// post adds entries and their lines, without what no report reads: times and balances.
func (b *stockBooks) post(entries []entry) error {
	for some := range slices.Chunk(entries, 1000) {
		rows := []byte("BEGIN; INSERT INTO entries(id, ref, memo) VALUES ")
		lines := []byte("; INSERT INTO lines(entry_id, account_id, amount) VALUES ")
		for _, e := range some {
			rows = fmt.Appendf(rows, "(%d,'%s','%s'),", e.id, e.ref, e.memo)
			for _, l := range e.lines {
				lines = fmt.Appendf(lines, "(%d,%d,%d),", e.id, l.account, l.amount)
			}
		}
		script := string(rows[:len(rows)-1]) + string(lines[:len(lines)-1]) + "; COMMIT"
		if _, err := b.db.Exec(script); err != nil {
			return fmt.Errorf("posting in stock SQLite: %w", err)
		}
	}
	return nil
}

// run returns a report's answer and its CPU time, which the rest of the audit does not lengthen.
func (b *stockBooks) run(r Report) (a Answer, _ time.Duration, _ error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := threadTime()
	text, args := r.SQL()
	rows, err := b.db.Query(text, args...)
	if err != nil {
		return a, 0, fmt.Errorf("a %v in stock SQLite: %w", r.Kind, err)
	}
	defer rows.Close()
	for rows.Next() {
		var row [3]int64
		if err := rows.Scan(&row[0], &row[1], &row[2]); err != nil {
			return a, 0, err
		}
		a.AddRow(row)
	}
	return a, threadTime() - start, rows.Err()
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // it fails only for an unknown clock
	return time.Duration(t.Nano())
}
