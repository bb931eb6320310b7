package database

import (
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// Rehearse reads what a new leader of a database must before its first call with a key: the schema, the
// summaries and the newest keys. Those pages are all over the file and no longer change, so on a follower
// nothing else has them in the page cache, and a new leader would wait for each in turn.
//
// An error costs only time. The file's own store has noted any that concerns it.
func Rehearse(file *pages.Snapshot) { rehearse(file) }

func rehearse(file sqlite.Source) {
	const memory = 16 << 20
	var err error
	defer sqlite.Contain(&err)
	conn, err := sqlite.Open(file, sqlite.Options{MemoryLimit: memory, CacheSize: cacheSize})
	if err != nil {
		return
	}
	defer conn.Close()
	k := &keyTable{m: new(Manager), conn: conn}
	if k.open() == nil {
		_ = k.eachKey(func(int64) {}, func(uint64, int64) {})
	}
}
