package sqlite

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/pages"
)

// A twin runs the same SQL in a head's own frames, and with SQLite's cache and journal on a plain file.
type twin struct {
	t           *testing.T
	random      *rand.Rand
	lent, plain *Conn
	file        *memFile
	marked      []byte // the plain file at the head's mark

	pool             *pages.Pool
	head             *pages.Head
	leader, follower *pages.Store
	index            uint64
	snapshot         *pages.Snapshot
	pinned           []byte
}

const twinSchema = `CREATE TABLE t(id INTEGER PRIMARY KEY, k UNIQUE, v); CREATE INDEX by_size ON t(length(v), k);
	CREATE TABLE keys(k PRIMARY KEY, v) WITHOUT ROWID;
	CREATE TABLE child(parent REFERENCES t DEFERRABLE INITIALLY DEFERRED)`

func newTwin(t *testing.T, seed uint64, settings string) *twin {
	_, read := stock(t, settings+twinSchema)
	w := &twin{t: t, random: rand.New(rand.NewPCG(seed, 0)), file: &memFile{data: read()}}
	w.pool = pages.NewPool(disk.NewMem(nil), pages.Options{MaxCacheBytes: int64(seed % 2), MaxOldImages: int(seed % 3 * 4)})
	w.leader, w.follower = w.pool.Store("a", "d", pages.Position{}), w.pool.Store("b", "d", pages.Position{})
	w.head = w.leader.Head()
	_, err := w.head.WriteAt(w.file.data, 0)
	w.must(err)
	w.seal()
	w.connect()
	return w
}

func (w *twin) must(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (w *twin) connect() {
	var err error
	o := Options{MemoryLimit: 64 << 20, CacheSize: 256 << 10}
	w.lent, err = Open(w.head, o)
	w.must(err)
	w.plain, err = Open(w.file, o)
	w.must(err)
}

func (w *twin) same(what string, got Source, want []byte) {
	w.t.Helper()
	content := make([]byte, got.Size())
	_, err := io.ReadFull(io.NewSectionReader(got, 0, got.Size()), content)
	// With any journal that stays open, a ROLLBACK TO that undoes nothing has the next commit raise the change counter.
	copy(content[24:28], want[24:])
	copy(content[92:96], want[92:])
	if w.must(err); !bytes.Equal(content, want) {
		w.t.Fatalf("%s differs from the plain file", what)
	}
}

func (w *twin) seal() {
	if delta := w.head.Seal(); delta != nil {
		w.index++
		w.leader.Commit(w.index, delta)
		w.follower.Commit(w.index, delta)
	}
	w.marked = slices.Clone(w.file.data)
}

func (w *twin) statement() string {
	n := w.random.IntN
	value := fmt.Sprintf("printf('%%.*c', %d, '%c')", n(2<<n(14)), 'a'+n(26))
	some := fmt.Sprintf("id %% 97 BETWEEN %d AND %[1]d + %d", n(97), n(1<<n(6)))
	insert := fmt.Sprintf("INSERT INTO t(k, v) VALUES ('%x', %s)", w.random.Uint64(), value)
	statements := []string{
		insert, insert, insert, insert,
		fmt.Sprintf("%sINSERT INTO t(k, v) SELECT hex(i * 7919 %% 101) || '%x', printf('%%.*c', i * 9, 'v') FROM n LIMIT %d", counted, w.random.Uint64(), n(60)),
		fmt.Sprintf("INSERT %s INTO t(k, v) SELECT iif(id %% 23, k || '%x', k), v FROM t LIMIT 30", []string{"", "OR FAIL", "OR ROLLBACK"}[n(3)], n(1<<20)),
		fmt.Sprintf("REPLACE INTO keys VALUES (%d, %s)", n(100), value), fmt.Sprint("DELETE FROM keys WHERE k < ", n(40)),
		"UPDATE t SET v = " + value + " WHERE " + some, "DELETE FROM t WHERE " + some,
		"SELECT count(*), total(id * length(v) * unicode(v)) FROM t", "SELECT k, length(v) FROM t WHERE " + some,
		"BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s",
		[]string{
			"INSERT INTO child VALUES (-1)", "CREATE TABLE copy AS SELECT * FROM t LIMIT 100", "DROP TABLE copy", "DELETE FROM keys",
			"VACUUM", "PRAGMA incremental_vacuum(3)", integrity, "PRAGMA user_version = 7", "REINDEX",
			"PRAGMA journal_mode; PRAGMA journal_mode = WAL; SELECT * FROM pragma_journal_mode",
		}[n(10)],
	}
	return statements[n(len(statements))]
}

// between does one of the things that can happen between two statements.
func (w *twin) between() {
	switch n := w.random.IntN(100); {
	case n < 15:
		w.seal()
	case n < 25:
		w.head.Mark()
		w.marked = slices.Clone(w.file.data)
	case n < 26:
		w.undo()
		w.connect()
	case n < 30:
		w.unpin()
		w.snapshot, w.pinned = w.head.Pin(), slices.Clone(w.file.data)
	case n < 33:
		_, err := w.leader.Checkpoint(w.index, pages.CacheAll)
		w.must(err)
	case n < 38:
		w.same("the head", w.head, w.file.data)
	case n < 55:
		w.lent.DropPages()
		w.head.Prefetch()
		w.lent.Prefetch()
	}
}

func (w *twin) undo() {
	w.lent.Close()
	w.plain.Close()
	w.head.Undo()
	w.file.data = slices.Clone(w.marked)
}

func (w *twin) unpin() {
	if w.snapshot != nil {
		w.same("a snapshot", w.snapshot, w.pinned)
		w.snapshot.Close()
	}
}

func TestLentPagesGiveTheSameBytesAsSQLitesOwn(t *testing.T) {
	for seed := range uint64(24) {
		settings := map[uint64]string{1: "PRAGMA auto_vacuum = 1;", 2: "PRAGMA auto_vacuum = 2;", 3: "PRAGMA page_size = 1024;"}[seed]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTwin(t, seed, settings)
			for step := range 1200 {
				sql := w.statement()
				if got, want := ask(w.lent, sql), ask(w.plain, sql); got != want {
					t.Fatalf("step %d, %s: got %.200s, want %.200s", step, sql, got, want)
				}
				w.between()
			}
			w.unpin()
			w.seal()
			w.snapshot, w.pinned = w.follower.Pin(), w.file.data
			w.unpin()
			w.undo()
			w.leader.Close()
			if w.follower.Close(); w.pool.OffHeap() != 0 {
				t.Errorf("%d bytes were never freed", w.pool.OffHeap())
			}
		})
	}
}

// A leadership may end at any time, and takes its head with it.
func TestAClosedHeadLeavesSQLiteItsPages(t *testing.T) {
	w := newTwin(t, 0, "")
	expect(t, w.lent, "INSERT INTO t VALUES (1, 1, 'old'); BEGIN; SAVEPOINT s; UPDATE t SET v = 'new'", "")
	w.leader.Close()
	w.follower.Close()
	expect(t, w.lent, "SELECT v FROM t; ROLLBACK TO s; UPDATE t SET k = 2; SELECT k, v FROM t", "'new' 2 'old'")
	if err := w.lent.Query("COMMIT", nil, nil); err != pages.ErrClosed {
		t.Error(err)
	}
	if w.undo(); w.pool.OffHeap() != 0 {
		t.Errorf("%d bytes were never freed", w.pool.OffHeap())
	}
}

// A countingHead counts the pages that are copied in and out.
type countingHead struct {
	*pages.Head
	copies int
}

func (h *countingHead) ReadAt(p []byte, offset int64) (int, error) {
	h.copies++
	return h.Head.ReadAt(p, offset)
}

func (h *countingHead) WriteAt(p []byte, offset int64) (int, error) {
	h.copies++
	return h.Head.WriteAt(p, offset)
}

func TestPagesAreLentWhileTheFileHasFreeOnes(t *testing.T) {
	w := newTwin(t, 0, "")
	w.undo()
	head := &countingHead{Head: w.head}
	c, err := Open(head, Options{MemoryLimit: 64 << 20})
	w.must(err)
	defer c.Close()
	expect(t, c, "INSERT INTO keys VALUES (1, zeroblob(1e6)); DELETE FROM keys", "")
	head.copies = 0
	for i := range 1000 {
		expect(t, c, fmt.Sprintf("INSERT INTO t(k, v) VALUES (%d, 'a row')", i), "")
		c.DropPages()
	}
	if expect(t, c, "SELECT freelist_count > 200 FROM pragma_freelist_count", "1"); head.copies > 100 {
		t.Errorf("%d pages were copied for 3,000 that changed", head.copies)
	}
}
