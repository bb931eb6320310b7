package database

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/buffers"
	"github.com/flotilla-db/flotilla/internal/pages"
	"github.com/flotilla-db/flotilla/internal/sqlite"
	"github.com/flotilla-db/flotilla/internal/sqlite/schema"
)

// repair comes before a leadership's first call, so only databases that are in use are ever looked
// at. For nearly all it is a glance at the header: see [schema.Repair]. What it changes is committed
// like any write, and ahead of the calls that depend on it.
//
// It reports false if the node cannot take that on now. No call may run then, or its write would
// make the file look repaired.
func (t *tenant) repair(x *executor) (ready bool) {
	if t.repaired || !sqlite.IsForeign(t.head) {
		t.repaired = true
		return true
	}
	t.head.BeforeWaiting(x.beforeWaiting)
	t.head.Mark()
	t.settings, t.waitedForMemory = t.leadership.Settings(), 0
	tables, err := t.runRepair(x)
	if refused := t.leadership.AdmitSize(t.head.Unsealed()); err == nil && refused != nil {
		t.undo()
		t.refuseAll(refusal(refused))
		return false
	}
	log := t.m.options.Logger
	if err != nil {
		t.undo()
		_, lasting := statementError(err)
		if refused, passing := shortage(err); passing {
			t.refuseAll(refused)
			return false
		} else if !lasting && !errors.Is(err, pages.ErrTooLarge) {
			t.broken = true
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
	t.repaired = true
	return true
}

func (t *tenant) runRepair(x *executor) ([]schema.Repaired, error) {
	if err := t.connect(); err != nil {
		return nil, err
	}
	conn := t.conn
	x.running.Store(conn)
	defer x.running.Store(nil)
	if x.stopped.Load() {
		return nil, sqlite.ErrInterrupted
	}
	defer conn.Unreserve()
	conn.SetAccess(sqlite.System)
	conn.StartClock(DefaultImportCheckTime + time.Duration(t.head.Size())*importTimePerByte)
	return schema.Repair(conn.Schema())
}
