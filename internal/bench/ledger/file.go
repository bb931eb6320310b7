package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

var schema = []string{
	"CREATE TABLE accounts(id INTEGER PRIMARY KEY, code TEXT, name TEXT, balance INTEGER)",
	"CREATE TABLE entries(id INTEGER PRIMARY KEY, ref TEXT UNIQUE, posted_at INTEGER, memo TEXT)",
	"CREATE TABLE lines(" +
		"id INTEGER PRIMARY KEY, entry_id INTEGER, account_id INTEGER, amount INTEGER)",
	"CREATE INDEX lines_by_account ON lines(account_id, id)",
	"CREATE INDEX lines_by_entry ON lines(entry_id)",
}

// seedVersion names the files in the cache. Change it whenever their content would change.
const seedVersion = 1

// SeedFile returns the path of a SQLite file with n postings, which it makes unless dir has it.
func SeedFile(dir string, n int) (string, error) {
	path := filepath.Join(dir, fmt.Sprintf("seed%d-%d.sqlite", seedVersion, n))
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	conn, file, err := seedDatabase(n)
	if err != nil {
		return "", err
	}
	conn.Close()
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	temp, err := os.CreateTemp(dir, "partial")
	if err != nil {
		return "", err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(file.data)
	// The sync keeps a power loss from leaving half a file in the cache under its final name.
	if err := errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return "", err
	}
	return path, os.Rename(temp.Name(), path)
}

// seedDatabase makes a database of n postings in memory. The indexes exist from the start, so
// their pages are as full and as scattered as in a file that grew by use.
func seedDatabase(n int) (*sqlite.Conn, *memoryFile, error) {
	file := new(memoryFile)
	conn, err := sqlite.Open(file, sqlite.Options{MemoryLimit: 1 << 30, CacheSize: 64 << 20})
	if err != nil {
		return nil, nil, err
	}
	run := func(sql string, args ...sqlite.Value) {
		if err == nil {
			err = conn.Query(sql, args, nil)
		}
	}
	for _, sql := range slices.Concat([]string{"BEGIN"}, schema, []string{AccountsSQL(n)}) {
		run(sql)
	}
	for id, p := range Seed(n) {
		run(InsertEntry, text(p.AppendRef(nil)), integer(SeedTime), text(p.AppendMemo(nil)))
		run("INSERT INTO lines VALUES (NULL, ?1, ?2, ?4), (NULL, ?1, ?3, -?4)",
			integer(id), integer(p.Debit), integer(p.Credit), integer(p.Amount))
		if id%100_000 == 0 { // to bound the changed pages that SQLite holds
			run("COMMIT")
			run("BEGIN")
		}
	}
	if run("COMMIT"); err != nil {
		conn.Close()
		return nil, nil, fmt.Errorf("seeding a database: %w", err)
	}
	return conn, file, nil
}

func text(b []byte) sqlite.Value   { return sqlite.Value{Type: sqlite.Text, Bytes: b} }
func integer(n int64) sqlite.Value { return sqlite.Value{Type: sqlite.Integer, Int: n} }

type memoryFile struct{ data []byte }

func (f *memoryFile) Size() int64 { return int64(len(f.data)) }

func (f *memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func (f *memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	err := f.Truncate(max(f.Size(), offset+int64(len(b))))
	return copy(f.data[offset:], b), err
}

func (f *memoryFile) Truncate(size int64) error {
	f.data = append(f.data, make([]byte, max(0, size-f.Size()))...)[:size]
	return nil
}
