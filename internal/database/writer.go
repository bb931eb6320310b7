package database

import (
	"cmp"
	"time"

	"github.com/flotilla-db/flotilla/internal/database/keys"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// cacheSize need only serve one turn, and a miss costs little: see journal/decisions/cold-memory.md.
const cacheSize = 256 << 10

func (o *Options) forWriter() sqlite.Options {
	return sqlite.Options{
		MemoryLimit: o.MaxMemory, Pool: o.pool, CacheSize: cacheSize, TempDir: o.TempDir,
		TempSpace: o.TempSpace,
	}
}

// connect makes sure that the tenant has its connection.
func (t *tenant) connect() error {
	o := &t.m.options
	file := sqlite.File(t.head)
	if f := t.large.file; f != nil && f.Spilled() && t.txn == nil {
		t.disconnect()
	}
	if t.large.outgrowsConnection() {
		t.disconnect()
		file = t.large.newStagedFile()
	}
	if t.conn == nil {
		options := o.forWriter()
		options.Account, options.Pace = writeAccount{t.head, t}, t.pacer.pace
		conn, err := sqlite.Open(file, options)
		if err != nil {
			t.large.file = nil
			return err
		}
		t.conn, t.keys = conn, keys.ForWriter(&t.m.keys, conn, t.head, t.large.file)
	}
	if t.txn != nil {
		return nil // which keeps the limit that it began with
	}
	t.snapshots.maxSize.Store(t.sizeLimit())
	size, err := t.feed.prepare(t, t.sizeLimit())
	if err != nil {
		return err
	}
	return t.keys.LimitSize(size)
}

func (t *tenant) sizeLimit() int64 { return cmp.Or(t.settings.MaxSize, t.m.options.MaxSize) }

// awaitMemory is the head's [pages.Sleeper]. The wait is not the statement's doing, so its clock stands still.
func (t *tenant) awaitMemory(wake <-chan struct{}) (woken bool) {
	patience, began := t.m.options.memoryWait()-t.waitedForMemory, t.m.now()
	if patience <= 0 {
		return false
	}
	t.pacer.StandAside()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-wake:
		woken = true
	case <-timer.C:
	case <-t.m.closing:
	}
	waited := t.m.now() - began
	if t.waitedForMemory += waited; t.conn != nil {
		t.conn.Excuse(waited)
	}
	return woken
}

func (t *tenant) disconnect() {
	conn := t.conn
	t.conn, t.keys = nil, nil // first, so that not even a panic has it closed twice
	defer t.setTransaction(nil)
	t.sharing.requeue()
	t.feed.close()
	if f := t.large.file; f != nil {
		t.large.file = nil
		f.Close()
		f.End()
	}
	if conn != nil {
		conn.Close()
	}
}

// undo takes back all that was written since the head's mark, and any open transaction.
func (t *tenant) undo() {
	t.disconnect()
	t.head.Undo()
}
