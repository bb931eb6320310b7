package sqlite

import (
	"testing"
	"time"
)

// A stallingFile is slow to read once its connection has begun to commit.
type stallingFile struct {
	File
	committing func() bool
}

func (f *stallingFile) ReadAt(p []byte, off int64) (int, error) {
	if f.committing != nil && f.committing() {
		time.Sleep(25 * time.Millisecond)
	}
	return f.File.ReadAt(p, off)
}

func TestAQueryThatIsCommittingIsNotCalledLong(t *testing.T) {
	_, read := stock(t, "PRAGMA auto_vacuum = 1; CREATE TABLE t(a)") // whose commits read the pages that they move
	file := &stallingFile{File: &memFile{data: read()}}
	c := open(t, file, "CREATE VIRTUAL TABLE four USING fts4(a)", "INSERT INTO four VALUES ('a')",
		"INSERT INTO four VALUES (hex(randomblob(20000)))", "DELETE FROM four WHERE rowid = 2", "INSERT INTO t VALUES (zeroblob(100000))")
	c.DropPages()
	before := c.Commits()
	file.committing = func() bool { return c.Commits() > before }
	c.StartClock(time.Minute)
	c.SetImpatient(true)
	if err := c.Query("SELECT optimize(four) FROM four LIMIT 1", nil, nil); c.Fault() != nil {
		t.Errorf("got %v, as a fault", err)
	}
}

func TestALookupIsNotCalledLongForSlowPages(t *testing.T) {
	file := &stallingFile{File: new(memFile)}
	c := open(t, file, "CREATE TABLE t(id INTEGER PRIMARY KEY, a)", counted+"INSERT INTO t SELECT i, zeroblob(1000) FROM n LIMIT 5000")
	file.committing = func() bool { return true }
	for sql, want := range map[string]error{"SELECT length(a) FROM t WHERE id = 2500": nil, "SELECT count(*) FROM t": ErrImpatient} {
		c.DropPages()
		c.StartClock(time.Minute)
		c.SetImpatient(true)
		if err := c.Query(sql, nil, nil); err != want {
			t.Errorf("%s: got %v, want %v", sql, err, want)
		}
	}
}
