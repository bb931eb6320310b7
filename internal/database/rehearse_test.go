package database

import (
	"fmt"
	"maps"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// watchedSource notes the offsets that are read.
type watchedSource struct {
	sqlite.Source
	read map[int64]bool
}

func (s watchedSource) ReadAt(p []byte, off int64) (int, error) {
	s.read[off] = true
	return s.Source.ReadAt(p, off)
}

func TestARehearsalReadsThePagesOfTheKeyIndexAndLittleElse(t *testing.T) {
	h := withTable(t, Options{})
	const calls = keys.SpanMask + 10
	for i := range calls {
		<-h.keyed(fmt.Sprint(i)).send("INSERT INTO t VALUES (randomblob(500))", closeStream)
	}
	var file *pages.Snapshot
	h.set(func() { file = h.groups[1].store.Pin() })
	defer file.Close()

	rehearsed, indexed := watchedSource{file, map[int64]bool{}}, watchedSource{file, map[int64]bool{}}
	rehearse(rehearsed)
	conn, err := sqlite.Open(indexed, h.m.options.forWriter())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	k := keys.ForWriter(&h.m.keys, conn, new(pages.Head), nil)
	if _, err := k.FindNote("none", 0); err != nil || k.Memory() != 32*calls { // which only loads the index
		t.Fatal(k.Memory(), err)
	}
	if !maps.Equal(rehearsed.read, indexed.read) || int64(len(rehearsed.read))*4096 > file.Size()/8 {
		t.Errorf("a rehearsal reads %v, and a new leader %v", rehearsed.read, indexed.read)
	}
}

func (watchedSource) Want([]int64) error  { return nil }
func (watchedSource) Expect([]int64, int) {}

func TestARehearsalReadsEveryInnerPageAndFewLeaves(t *testing.T) {
	h := withTable(t, Options{})
	a := h.client()
	a.expect("ok ok", "CREATE TABLE wide (name TEXT UNIQUE)",
		"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000) INSERT INTO wide SELECT hex(randomblob(100)) FROM n")
	var file *pages.Snapshot
	h.set(func() { file = h.groups[1].store.Pin() })
	defer file.Close()

	rehearsed := watchedSource{file, map[int64]bool{}}
	readInnerPages(rehearsed, rehearse(file))
	inner, page := 0, make([]byte, 4096)
	for off := int64(4096); off < file.Size(); off += 4096 {
		if _, err := file.ReadAt(page, off); err != nil {
			t.Fatal(err)
		}
		if page[0] == 2 || page[0] == 5 {
			if inner++; !rehearsed.read[off] {
				t.Errorf("it has not read the inner page at %d", off)
			}
		}
	}
	if inner < 10 || len(rehearsed.read) > 2*inner+10 {
		t.Errorf("it has read %d pages, of which %d are inner ones", len(rehearsed.read), inner)
	}
}
