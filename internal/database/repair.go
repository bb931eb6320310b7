package database

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// A repairState is what a leadership knows of a file that another SQLite may have written last.
type repairState uint8

const (
	unchecked repairState = iota
	repairDue             // and could not be committed
	checked
)

// repair comes before a leadership's first call, so only databases that are in use are ever looked
// at. For nearly all it is a glance at the header: see [schema.Repair]. What it changes is committed
// like any write, and ahead of the calls that depend on it.
//
// It reports false if the node cannot take that on now. No call may run then, or its write would
// make the file look repaired.
func (t *tenant) repair(w *worker) (ready bool) {
	if t.repairState == checked || !sqlite.IsForeign(t.head) {
		t.repairState = checked
		return true
	}
	if t.repairState == repairDue {
		if refused := t.leadership.Admit(true); refused != nil {
			t.refuseAll(refusal(refused))
			return false
		}
	}
	t.head.BeforeWaiting(w.beforeWaiting)
	t.head.Mark()
	t.settings, t.waitedForMemory = t.leadership.Settings(), 0
	size := t.head.Size()
	tables, changes, err := t.runRepair(w.x)
	if refused := t.admitRepair(size); err == nil && refused != nil {
		if t.undo(); changes { // or else only the header would have said that the file is sound
			t.repairState = repairDue
			t.refuseAll(refusal(refused))
			return false
		}
	}
	log := t.m.options.Logger
	if err != nil {
		t.undo()
		_, lasting := statementError(err)
		if refused, passing := shortage(err); passing {
			t.refuseAll(refused)
			return false
		} else if !lasting && !errors.Is(err, pages.ErrTooLarge) {
			t.headState = max(t.headState, headFailed)
			t.refuseAll(Reply{Status: NotLeader})
			return false
		}
		log.Error("cannot check the indexes that another SQLite wrote; run PRAGMA integrity_check, "+
			"and REINDEX those that it names", "group", t.group, "error", err)
		tables = nil
	}
	for _, table := range tables {
		if table.Err != nil {
			log.Error("cannot repair a table that another SQLite wrote; change the rows that the error "+
				"names, then REINDEX it", "group", t.group, "table", table.Table, "error", table.Err)
		} else {
			log.Info("repaired a table that another SQLite wrote", "group", t.group, "table", table.Table)
		}
	}
	if delta := t.head.Seal(); delta != nil {
		t.leadership.Commit(delta, func(error) { buffers.Free(delta) })
	}
	t.repairState = checked
	return true
}

// admitRepair says whether what has been written to a file of this size may be committed.
func (t *tenant) admitRepair(size int64) error {
	admit := t.leadership.AdmitInPlace
	if t.head.Size() > size {
		admit = func() error { return t.leadership.Admit(true) }
	}
	return cmp.Or(admit(), t.leadership.AdmitSize(t.head.Unsealed()))
}

// runRepair also reports whether it has changed more than the header.
func (t *tenant) runRepair(x *executor) (_ []schema.Repaired, changes bool, _ error) {
	if err := t.connect(); err != nil {
		return nil, false, err
	}
	conn := t.conn
	x.running.Store(conn)
	defer x.running.Store(nil)
	if x.stopped.Load() {
		return nil, false, sqlite.ErrInterrupted
	}
	defer conn.Unreserve()
	conn.SetAccess(sqlite.System)
	conn.StartClock(DefaultImportCheckTime + time.Duration(t.head.Size())*importTimePerByte)
	tables, err := schema.Repair(conn.Schema())
	if err == nil && t.feed.recorder != nil {
		err = t.feed.recorder.Settle(ownActor)
	}
	return tables, slices.ContainsFunc(tables, func(r schema.Repaired) bool { return r.Err == nil }), err
}
