package database

import (
	"fmt"
	"maps"
	"testing"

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
	const keys = spanMask + 10
	for i := range keys {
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
	k := &keyTable{m: h.m, conn: conn, head: new(pages.Head)}
	if err := k.loadIndex(); err != nil || len(k.index) != keys {
		t.Fatal(len(k.index), err)
	}
	if !maps.Equal(rehearsed.read, indexed.read) || int64(len(rehearsed.read))*4096 > file.Size()/8 {
		t.Errorf("a rehearsal reads %v, and a new leader %v", rehearsed.read, indexed.read)
	}
}
